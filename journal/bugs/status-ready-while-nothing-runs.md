# The status said ready while no query could run

**Found by.** An independent tester of [lost manifests](lost-manifest.md).

**How it showed.** With the newest manifest lost, every query and load failed with `CORRUPT_STORE`, and `cluster status` said ready and whole.

**Cause.** A gateway only listed the store's folder, so that damage would not cut it off.

**Fix.** It also reads the newest version, and adds a line to `/ready` if that fails (`StoreDamage`). The status is then not ready, and gives that line.
The page still answers 200, and `cluster up` still returns, since an operator needs the gateway for a `restore`.

A tester then damaged every copy of that manifest on HDFS, which calls such a block missing, as in an outage. The store now asks each copy, for every file that it reads whole.

**Test.** `test_lost_manifest.py`, `ClusterStatusTest` and `CopiesOnHdfsTest.aDamagedCopyIsPassedOverAndFailsTheScanIfItIsTheLast`.

**Cost.** A few more look-ups at the NameNode, twelve times in each patience.
