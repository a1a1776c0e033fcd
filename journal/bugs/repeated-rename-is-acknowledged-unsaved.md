# A load was acknowledged, and its version did not exist

**Found by.** An independent tester, who read HDFS's sources and then showed it with relays that only timed the faults.

**How it showed.** The leading NameNode lost its links to the other journals for 7 s as a load published, and was killed just after it had answered the rename. The load exited with 0 and version 2. The latest version was 1.

**Cause.** The client repeated the rename after 5 s, so two copies of the call waited for the lead to be confirmed. Both then passed `DurableReplies` with nothing to wait for. One renamed, and its reply was held.
The other was answered from the retry cache, which HDFS's asynchronous edit log marks as soon as a change is queued. The write with which the store then proved the rename durable was repeated on the successor, where it proved nothing.

**Fix.** The synchronous edit log, which [another bug](edit-acknowledged-unjournalled.md) needed too. With it `rename2`, `delete`, `create`, `append`, `truncate` and `updatePipeline` each sync before they mark the cache,
and a repetition waits for that mark. This covers results, nights and users as well.

`DurableReplies` has to stay. The synchronous log still syncs after it has given up the lock of the file tree, and each thread syncs only its own changes. So a reader could see a change that is not yet journalled.
So could a repeated `complete` or `mkdirs`, which the cache does not serve, and which finds its work done. `nobodySeesAChangeBeforeItIsJournalled` fails without the class.

An HDFS that is not ours has the asynchronous log by default. There `VerifiedRename` follows each rename with a journalled write, and then checks that the old name is gone. Either the same NameNode has journalled both,
or the check asks the successor. The store, results and the gateway's own files all rename through it.

**Test.** `ConfirmingNameNodeTest.aRepeatedRenameIsNotAnsweredBeforeItIsJournalled` and `norIsARepeatedDelete` hold both copies of the call at the lock, and stall the journals. Both fail with the asynchronous log.
`HdfsDiskTest.aRenameThatAFailoverTookBackFails` covers the other HDFS. `faults/run unsaved` draws the fault under load, but has not been run without the fix.

**Cost.** Nothing more on our own cluster. Two more calls for each rename on another HDFS.
