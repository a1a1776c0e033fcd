# `backup` copied damage, and `restore` reported a restore that it had not made

**Found by.** A review of both commands, after the loss of a manifest had been mended.

**How it showed.** In tests, `backup` succeeded with a manifest that had been damaged since the process read it, and with a damaged data file that had no checksum yet. `restore` into a store that had lost its data files succeeded, and changed nothing.

**Cause.** `backup` checked the manifest that it remembered and copied the one on the disk, and verified no file whose snapshot had no checksum of it. `restore` took any store with the backup's latest manifest for its own earlier attempt.

**Fix.** `backup` verifies the bytes that it copies, and gives a file without a checksum the migration's checks. A lost file is `CORRUPT_STORE`. A repeated `restore` succeeds only if the store has the same versions and every file is sound.

**Test.** `LostManifestTest.aBackupTakesNoManifestThatWasDamagedSinceItWasRead`, `SavedStoresTest.aFileThatTheMigrationFindsDamagedIsNotBackedUp` and `BackupTest`.

**Cost.** A repeated `restore` reads the whole store.
