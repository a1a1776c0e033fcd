# A quarantined backup was refused although its key was saved

**Found by.** The developer who [fixed the same for loads](saved-repeat-is-refused.md).

**How it showed.** A repeat of a complete `CALL backup`, with its key, failed with `QUERY_QUARANTINED`.

**Cause.** The quarantine let only loads, changes and rollbacks in as far as their key's look-up.

**Fix.** It lets a backup in too. `BackupProcedures` then reports the copy that the key has completed, and otherwise refuses without writing.

**Test.** `test_a_quarantined_backup_still_reports_a_key_that_is_saved`, in `test_store_reserve.py`.

**Cost.** A convicted backup's copy is listed again. If that crashes a fourth gateway, it is refused unread.

**Limits.** `restore` has no key, so a quarantined one is refused even if it had completed.
