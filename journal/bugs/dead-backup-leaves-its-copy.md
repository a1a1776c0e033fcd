# A gateway that died in a backup left its copy for ever

**Found by.** An independent tester.

**How it showed.** Each death left a hidden `.partial` folder, up to the size of the store, also when the repeated backup succeeded.

**Cause.** A backup deleted only its own draft.

**Fix.** `BackupDrafts` removes the earlier drafts for the same destination, and those beside it in which no file has been begun for a day.
Their writer may be alive, and would make its folders again and publish a part. So a draft is renamed before it is deleted, and a writer publishes only if its first file is still there.

**Test.** `aBackupRemovesWhatDeadOnesLeft` and `aBackupWhoseDraftWasRemovedPublishesNothing`, in `BackupTest`.

**Cost.** One listing for each backup. Of two backups to one destination, the later now wins. A leftover stays until another backup is made in the same parent folder.
