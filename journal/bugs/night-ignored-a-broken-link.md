# A night passed over an analyst's link that led nowhere

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** With `night/amy` a link to a disk that was not mounted, the night ran the others' queries and reported success.

**Cause.** Such a link is neither a folder nor a `.sql` file, and all else was ignored.

**Fix.** It counts as a query, `amy/`, that fails alone.

**Test.** `BatchQueryTest.anAnalystsLinkThatLeadsNowhereFailsAlone`.

**Cost.** A night with a stale link at its first level now ends as one with a failed query does.
