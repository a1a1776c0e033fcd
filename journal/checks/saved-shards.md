# Trying to break saved shards

This check of [saved shards](../decisions/saved-shards.md) was mostly a reading of the code, with a few runs. It found no wrong answer and no stuck night.

## What held

| Tried | Outcome |
|---|---|
| A store made anew in the same place, with the same versions, names and counts | All is built again, since every data file has a random name (`MergedHistoriesTest`) |
| A rollback, read in another time zone | The saved shards are merged, and equal a new building (likewise) |
| Two embedded nights at once on one home, with 16 and 5 shards, and a third after them | Each had the first night's numbers of result rows. The last to save leaves its files, so the third built again |
| `bench/run cold`, twice on one home | 2,050,000 rows were moved both times |

These were only read. A restore keeps a file's name, rows and version together. No session setting changes what a file means. Each piece's checksum passes before it is deserialised. A shard in a damaged scratch file fails its own checksum before it is saved.

## What was fixed

All were found by reading. Only the first two have a test (`ShardFolderTest`).

- In a folder that existed before, the files could be read by every user.
- Any file there whose name began with 32 hexadecimal digits and a dot was deleted, such as a picture that is named by its digest.
- An executor that was no member of a later layout kept its old shards for good, with rows that had been deleted.
- A local cluster on a small disk saved to `/var/tmp`, where the files outlived its home. The race's copies all have one path, so there its later nights would have been warm.
- An unchecked exception of the saving thread would have ended the executor, and a table that was too large kept the smaller ones from being saved.
- A process whose jars had been deleted could not finish a layout that it was to save.

## What is left

- A description lists the layout's heavy keys, and one of those may be a value of an analyst's table.
- A disk that hangs while it is read holds up the building, which has no deadline for that.
- A cluster that takes over a home leaves the embedded engine's `layout` folder there.
- The checksums guard against accidents. Whoever can write to the folder can forge a file.
