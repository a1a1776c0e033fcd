# A query named `night.html` stopped every backup

**Found by.** An independent tester.

**How it showed.** A named night with the file `night.html.sql` was complete. From then on each backup failed with "Is a directory", until that night was dropped.

**Cause.** The result's folder took the place of the night's page, and the backup opened it as that file.

**Fix.** `NightListing` takes only a file for the page or the log. Refusing the name would have left the nights that are already stored.

**Test.** The backup in `ResultsTest` has such a query.

**Cost.** None. Such a night has no page, as before.
