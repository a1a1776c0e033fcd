# `cluster accept-loss` succeeded although the cluster went on waiting

**Found by.** An independent tester, who cut the operator off from one of two waiting coordinators.

**How it showed.** The command exited with 0, and the cluster stayed down.

**Cause.** One answer was taken for all.

**Fix.** The command fails unless every coordinator has answered or is given up, and names the one that did not.

**Test.** `NodeStatusClientTest`.

**Cost.** None.
