# A long view could not be read back, and stopped backups and expiry

**Found by.** An independent tester.

**How it showed.** A view of over 20,000,000 characters was confirmed. After a restart it failed, and so did `SHOW TABLES`, `backup`, `expire` and its own `DROP`. An error that quoted a 12 MB value made a `night.json` that the night could never be resumed from. One empty `night.json` failed `list_results`, `expire_nights` and `drop_night`.

**Cause.** Jackson limits a string's length when it reads, but not when it writes. Two of eleven mappers had the limit lifted. Every statement read its table's snapshot first, listings and expiry read everybody's, and a failure's message was never shortened.

**Fix.** All mappers come from `JsonMappers`, but for Iceberg's shaded one, which takes its limits from there. HDFS's daemons bring a Jackson without limits, so it sets them only where they exist. A snapshot's metadata is parsed again before it is written. A message keeps 8,000 characters, from its two ends. An analyst's texts count towards their 256 MB.

A damaged snapshot can be dropped or replaced, and listings pass over it. Expiry keeps the folder of every snapshot that its name has had, since the damaged one may be put back, and deletes the other files. It still reports a damaged table of the latest version that has rows. A backup still refuses damage, and now names the table and the way out. A night with a damaged log is listed as such and can be dropped, by an operator too.

**Test.** `UnreadableSnapshotTest`, `DamagedRecordsTest`, `LongTextsTest`, and `ImportsTest`, which forbids other mappers.

**Cost.** One more parse of the metadata for each changed table, which was not timed. Beside a damaged snapshot, expiry reads all earlier manifests.

**Gaps in this fix.** Another tester found that `DROP VIEW`, `DROP FUNCTION` and `CREATE OR REPLACE VIEW` now removed a damaged table. A name for which the manifest counts rows is now known to be a table. `SHOW VIEWS` still failed beside a damaged snapshot, and so did `list_results` and `expire_nights` beside a log that was JSON but lacked a field. `DamagedRecordsTest` has all three.
