# A load that did not fit kept the store full for a day

**Found by.** An independent tester.

**How it showed.** After a remote load of a local file had failed for want of room, smaller loads failed too, whatever the runbook advised.

**Cause.** Only the gateway's sweep deleted uploads, after a day, however their load or restore had ended.

**Fix.** The client releases its uploads when its request ends, unless the outcome is unknown. The error now says that storage nodes may lack room.

**Test.** `FileUploadTest.noUploadOutlastsItsLoadOrRestore`.

**Limits.** A client that is killed still leaves its upload for a day, and the runbook names the folder. `expire` leaves uploads alone, since it cannot tell an abandoned one from one whose load is running.
