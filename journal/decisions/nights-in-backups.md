# How a backup takes a night that is running, and how a restore gives it back

## The problem

A night's results never change, but it replaces its log every second. A backup that listed the results first and copied the log later [called missing results complete](../bugs/backup-beside-night.md).
A restore [took any night in the store for its own](../bugs/restore-leaves-out-nights.md). The options below were weighed by reading, and none was timed.

## Taking a night

| Option | Verdict |
|---|---|
| List each night again just after its log is copied | The night would be hours newer than the tables, and could have read a version that the backup lacks |
| Record the log's checksum, and fail if it has changed | Every backup beside a night would fail |
| Keep the bytes of running nights' logs only | A finished night can be resumed during the copy |
| Keep the bytes of every log and page, compressed | Chosen. The inventory already has several names for each query |

The nights are listed first, and the versions are pinned straight afterwards. So the backup's moment is as long as that listing. What it guarantees is an order: a log names only results that are there, and a night only versions up to the latest.
A running night may have a result that its log does not know yet, just as after a crash.

## Giving it back

| The store has | Option | Verdict |
|---|---|---|
| The same night, equal byte for byte | Keep it | Chosen. This is also the repeat of a restore |
| The same night, expired | Replace it | Chosen. It may be half deleted, and its owner has given it up |
| The same night with other files, or another night | Replace or delete it | It may hold confirmed results that are newer than the backup |
| | Keep it | `results` would give a night of versions that are gone |
| | Refuse, and name the folder to move | Chosen |

A backup without nights, and a restore of one version, leave the store's nights alone.
