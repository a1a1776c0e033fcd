# A secure cluster could not copy large blocks again

**Found by** an independent tester of [the fix that put HDFS behind TLS](hdfs-password-in-the-clear.md), before it was released.

**How it showed.** Files of 1 MB and more that were written while a machine was down never got their third copy. The receiver logged "Connection reset".

**Cause.** A DataNode that copies a block only writes. TLS 1.3's session ticket lay unread when it closed, so its kernel reset the connection and dropped what it had not sent yet.

**Fix.** The server follows its ticket with one byte, which every client reads. That costs a round trip for each connection.

**Test.** `TlsStreamsTest.aWriterThatNeverReadsLeavesNothingThatWouldResetTheConnection`.
