# A secure node's scratch folder was open to the machine's other users

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** By reading. With `scratch` apart from `data`, the node's folder there had the usual permissions. It holds the executors' logs, which may quote
the names that are HDFS's passwords.

**Cause.** Only the folder below `data` was closed.

**Fix.** Both are.

**Test.** `HdfsPasswordsTest.aMachinesFoldersAreClosedToOtherUsers`.

**Cost.** Whatever ships the executors' logs must run as the node's user.
