# A backup beside a night called missing results complete

**Found by.** An independent tester.

**How it showed.** A backup began while a named night ran, and ended after it. In the restored store `list_results` called the night complete, but `results` gave the night before.

**Cause.** The nights' files were listed before any copying, and `night.json` was read hours later, after the tables. The nights were also listed after the versions were pinned, so one could have read a version that the backup lacked.

**Fix.** `NightListing` takes a night's page and log before it lists the results, and carries their bytes in the inventory. The nights are listed just before the versions are pinned. `read_stored` loses its special case for those two files. [The decision](../decisions/nights-in-backups.md) has the options.

**Test.** `NightBackupTest`.

**Cost.** The answer of `list_backup` has another form and holds each night's compressed log and page, so a client that downloads a backup must be of the gateway's build.
