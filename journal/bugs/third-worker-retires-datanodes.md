# A third worker took the coordinators out of the storage without draining them

**Found by.** An independent tester who followed the manual.

**How it showed.** With two workers all machines store blocks, and with three only the workers do. After the third was added the cluster was whole. After the next restart the coordinators started no DataNode, and blocks that lay only there were unreadable.

**Cause.** Nothing drained a DataNode that the file had ceased to name, and a node started only the daemons that its file named. Shortening `storage` or adding a `workers` line did the same.

**Fix.** The NameNode [drains every DataNode that the file does not name](removed-machines-take-blocks.md). A node that has blocks runs its DataNode, whatever the file says, until the leading NameNode has told it
that all copies are on other machines. It records that in `datanode/drained`. Machines stay on the NameNode's list while fewer than three others serve.

**Test.** `cluster_test.py`, `LeavingTheStorage`, moves the whole storage while the cluster is down. `StoringMachinesTest.machinesStayUntilEnoughOthersServe`.

**Cost.** A machine that left `storage` under an earlier build, and still has its blocks, runs a DataNode until its second restart.
