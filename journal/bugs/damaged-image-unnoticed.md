# A running NameNode did not notice that its image was damaged

**Found by.** An independent tester of [full disks](full-disk-leaves-namenode-without-images.md).

**How it showed.** With one bit flipped in the leader's image of the file tree, the cluster called itself whole. A NameNode with an empty disk could not copy that image, and only a standby makes new ones.

**Cause.** HDFS reads an image only when a NameNode starts.

**Fix.** `ImageRepair` keeps holding each NameNode's newest image against its digest, and saves another from memory if it fails or is missing.

| Option | |
|---|---|
| The supervisor restarts that NameNode | Its memory may be the only sound copy of the tree |
| The supervisor enters safe mode and asks for an image | Loads fail meanwhile, and a supervisor that dies leaves the safe mode on |
| **The NameNode saves one under its own lock** | Calls only wait |

**Test.** `ImageRepairTest`, for the leader and the standby.

**Cost.** The image is read every 5 s, or for a hundredth of the time if it is large. The status does not show the damage in between. Calls wait while a new image is saved, which was not timed.
