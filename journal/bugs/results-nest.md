# A resumed night published one result inside another

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** After a night with `ring.sql`, an analyst added `ring/wider.sql`. Its result went into the folder `ring`, so whoever read that folder got the rows of both.

**Cause.** The night compared only the names of its files, and failed the outer query even if that was published already. A file named `..sql` or `...sql` also took the place of a folder above it.

**Fix.** A published result is adopted first. `ResultPlaces` then refuses a query whose result would hold another's, or would lie below a folder that has a report. A name that is only dots is refused.

**Test.** `AwkwardNightsTest.aResultIsNotPublishedInsideAnEarlierOne` and `BatchQueryNamesTest.noResultTakesThePlaceOfAFolderAboveIt`.

**Cost.** A night to a URL asks the gateway once more for each of the batch's folders.
