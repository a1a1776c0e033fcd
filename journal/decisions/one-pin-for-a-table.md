# One pin for a table, whatever its names

## The problem

A pin was named as the query spelled its table. One night counted 10 rows by a folder's path and 20 by its URL. A catalog's name, a second catalog, a link, a wildcard and a partition's
path each made another pin. A listing in a view was named after the first view that held it, so a program that gained a view [lost its pin](../bugs/two-listings-one-pin.md).

## Iceberg and Delta Lake

The pin belongs to the table's identity: Iceberg's UUID and location, or the canonical path of Delta's log. Delta's own id would not do, since a copy of the folder has it too.
Each name keeps a copy of the pin, under the name that earlier builds used. That copy detects a table that was dropped and created again, and is also the migration: an earlier
build's pin becomes the identity's when it is first met. A name whose old pin disagrees fails.

## Parquet

| Option | Verdict |
|---|---|
| Name the pin by the canonical path | Mends the URL and the link, but not a wildcard or a partition. Two names may also give the partition columns different types |
| Leave out the files that are newer than the night | Rejected. A file that is renamed into the folder keeps its old time |
| Pin each directory by itself | Rejected. It takes one pin for each partition |
| **Pin the folder's files, and cut each reading down to them** | Chosen |

A table's folder is a root without its trailing `name=value` parts. Spark still lists each reading, so its wildcards, options and partition values stay Spark's. Files that came after
the folder's pin are dropped. If a pinned file that the reading may ask for has gone, or a path has only new files, the query fails. A reading of the whole folder is itself the pin, so the usual
case lists nothing twice. A partition, a wildcard, a view or a partitioned table of a catalog lists the folder once more.

A listing in a view has one name for each view that holds it, and a pin under any of them serves. All views of a folder are pinned with it. Otherwise a view of the difference between two
listings, first read after a resumption, would have both cut down to the same files.

The first version took two paths that matched the same one file for a file named by itself, and gave it no folder.

## Limits

- A file that arrived just as a wildcard was matched, and the subfolders of `recursiveFileLookup`, could give two states until [a check](../checks/resumed-nights-and-loads.md) closed both. A wildcard over several folders still gains a new folder under another spelling.
- Where an earlier build pinned only a wildcard, a partition, a view or a catalog's partitioned table, the folder is pinned as the resumed night finds it.
- Spark does not tell whether several paths were wildcards. So a new match among them fails the query, and is not dropped.
