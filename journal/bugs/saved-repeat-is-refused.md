# A repeat of saved work was reported as failed

**Found by.** An independent tester.

**How it showed.** A change whose key was saved failed with `DISK_FULL` at the store's reserve. A saved load failed with `QUERY_QUARANTINED` while a load of the same path was quarantined.
Either invites a second copy under a new key. At the reserve, an analyst also could not follow a finished night, or run `TRUNCATE` or `DELETE`.

**Cause.** Both guards came before the key's look-up.

**Fix.** `ChangeProcedures` refuses only what is not saved. The quarantine lets a convicted load, change or rollback in as far as that look-up, and a repeat does not acquit it.
A night whose folder has a log is let in, and each missing result still needs room. `TRUNCATE` and `DELETE` need none, like `DROP`.

**Test.** `test_store_reserve.py` and `QuarantineTest`.

**Cost.** One look-up for each refusal. A convicted statement is parsed again, so one that crashes the parser takes a fourth gateway. After a fourth crash it is refused unread, even if its key is saved.
A `DELETE` rewrites files, so repeated ones [could use up the reserve](deletes-use-up-the-reserve.md).

**Limits.** A quarantined backup [needed a fix of its own](saved-backup-is-refused.md).
