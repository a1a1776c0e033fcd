# A restore said "Restored", and left named nights out

**Found by.** An independent tester.

**How it showed.** A night that had been dropped by mistake stayed hidden after a restore by the manual's steps, and a damaged one stayed damaged. With no load since the backup, a restore on the live store passed for a repeat. A backup with a colon in a query's name could not be restored on HDFS at all. Neither command said that users and published results are left out.

**Cause.** Any folder in a night's place was taken for an earlier attempt's, its mark of expiry stayed, and the test for a repeat looked only at the tables. Only the takeover of an embedded store escaped colons.

**Fix.** A night that has expired is replaced, and loses its mark. Any other night must equal its archive byte for byte, or the restore is refused before it changes anything, and so is a repeat. The backup's mark counts the nights, so the loss of all archives with their index is noticed. `StoreDisk.storable` escapes colons for both. Both commands print what they leave out.

**Test.** `NightBackupTest`.

**Cost.** A store with nights that a backup of nights lacks must have `named-nights` moved away too. A repeat reads the nights once more. An earlier build refuses a new backup that has nights.
