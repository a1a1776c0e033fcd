# Two files of a night were taken for one query

**Found by.** The audit of `167f65e`.

**How it showed.** An audit named two files `müller.sql` and `möller.sql` in Latin-1. The night ended with a `NullPointerException`, or with one result for the two.

**Cause.** Java puts the same character in place of every byte that it cannot decode, so both queries had one name.

**Fix.** Such a file is listed under its percent-encoded path, and fails alone with `BAD_OPTION`.

**Test.** `BatchQueryNamesTest.twoFilesAreNeverOneQuery`.

**Cost.** A single such file used to run, with a result of another name. It must now be renamed.
