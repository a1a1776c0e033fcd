# All writes stopped at 524,288 versions, whatever had expired

**Found by.** An independent tester, with HDFS's limit on a folder lowered to 60.

**How it showed.** From the 31st version on, every load and change failed with "The directory item limit of /hypercube/versions is exceeded".

**Cause.** Each version left two files in `versions` and one in `expired`, for good. A backup copied them all. It also took a lease for each readable version and listed the leases each time, which is quadratic.

**Fix.** `expire` replaces the files of 10, 100 or 1,000 expired versions by [one pack](../decisions/a-store-that-does-not-age.md). Our own HDFS allows a folder the most that it can, for versions that have not expired. A backup takes one lease for all of its versions.

**Test.** `AgingStoreTest`, on an HDFS with that limit. Six of its cases failed without the fix. The others guard the packing against sleeping readers and writers.

**Cost.** A new kind of file. Asking whether a version has expired takes up to four calls and not one. A damaged pack has the keys of up to 1,000 versions.
