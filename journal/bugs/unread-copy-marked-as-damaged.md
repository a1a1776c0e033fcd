# A copy was marked as damaged because its DataNode did not answer

**Found by.** An independent tester, from reading.

**How it showed.** In a test, a sound copy with [an old report of damage](whole-with-a-bad-copy.md) stopped counting after one refused connection. Readers are not given such a copy, and it is deleted.

**Cause.** `DoubtedReplicas` took every failed read for damage.

**Fix.** Only a wrong checksum or length marks the copy at once. Otherwise it stays in doubt and is read again. Some damage only breaks the read off, so after 20 failures the copy is marked, but only if another has just been read intact.

**Test.** `DamagedReplicaRemoverTest.aCopyThatCannotBeReadCountsUntilManyTriesHaveFailedAndAnotherIsIntact`.

**Cost.** A doubted copy that cannot be read is replaced a minute later, or more if its reads time out. The cluster is not whole meanwhile.
