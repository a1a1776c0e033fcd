# A pinned session could publish a rollback

**Found by.** An independent tester, who checked a record against P83.

**How it showed.** `CALL pin(); CALL rollback(2)` published a version, although a pinned session may change nothing.

**Cause.** Only statements and `share` checked the pin.

**Fix.** `rollback` makes the same check.

**Test.** `ChangesTest.badInputChangesNothing`.

**Cost.** An operator who has pinned a version to look at it must `CALL unpin()` before rolling back.
