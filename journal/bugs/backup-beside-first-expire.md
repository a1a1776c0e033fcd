# A backup beside the first expiry after an upgrade reported damage

**Found by.** An independent tester.

**How it showed.** After an upgrade, a backup that ran beside the first `expire` failed with "metadata.json fails its checksum". Nothing was damaged.

**Cause.** Both first bring old snapshots up to date. The second to ask skipped that, since it was under way, and so the backup listed files that the expiry then replaced.

**Fix.** A backup and an expiry wait for the other's migration. A query still does not.

**Test.** `SavedStoresTest.aBackupWaitsForAMigrationThatIsUnderWay`.
