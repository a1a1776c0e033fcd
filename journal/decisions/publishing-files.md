# Publishing the files of a `df.write`

## The problem

Six fixes of `StagedWrites` had each closed one race, and two had opened another ([the last of them](../bugs/overwrite-deletes-later-write.md)). Three losses stayed open, each with a reproduction:

- A driver that was killed as it published left some of 400 new rows, none of the 5 old ones, and no error for a reader.
- Two dynamic overwrites of 200 partitions both succeeded and kept both results, if the first was paused.
- A failed overwrite of a single file, or of a partition outside its table's folder, lost it. Reading Spark's source showed the same for `saveAsTable`, which drops the table before the first task.

They are one kind: a commit is many operations, and nothing recorded which of them belonged together.

## Options

Only the chosen one was built. The others were ruled out by reading Spark's and Hadoop's sources, and have no numbers.

| Option | Verdict |
|---|---|
| Stage beside the folder, rename the old aside and the new in | The first idea. Between the renames the folder is missing, and Spark reads a table or partition whose folder is missing as empty, without an error. It serves neither an append nor several partitions. It loses the folder's permissions and quota, cannot move a mount point, and is a copy file by file on an object store |
| A manifest that readers follow | Stock Spark does not follow it. That is a table format, and the store is one |
| A lock with a lease | A paused holder goes on deleting after its lease has ended |
| Store a plan, and let any later write finish it | Safe without a clock, and needs no fencing. But an append that crashed and is run again then doubles its rows, and a plan that fails for a permission blocks the folder for good |
| Store a plan, commit it by one rename, and let any later write undo or finish it | Chosen |

## The design

A write claims the folder, lists what it replaces, and stores a plan. It moves markers in, then its files, and commits by renaming its claim. Only then does it delete the old files, and last the markers.

- **Nothing is renamed aside.** Undoing deletes the new files and finishing deletes the old ones. Both name single files, can be repeated, and work on an object store.
- **A stalled writer is fenced by deletion.** Without its claim it cannot commit, and without its staged files it cannot move any. So the 30 seconds of patience decide who waits, and never what is kept.
- **A marker is an unreadable data file**, since that is the only thing that stock Spark does not skip. Spark ignores files in the root of a partitioned folder, so every changed folder has its own.
  Any bytes are valid CSV, so for text the marker is a false `.gz`, with a second one in a folder that `*.csv` matches.
- **A folder is cleared only while it has the write's marker**, and plans are relative to their folder. So a copy of a crashed folder is repaired without touching the original, and a planted plan deletes nothing elsewhere.
- **New partitions enter the catalog before the commit.** Spark adds them after it, where a crash left an append in the older partitions only.

Gone are the announcement with its second listing, the rule that a write gives way to one that is publishing, and the separate paths for whole folders, static partitions and dynamic ones.

A link where a partition's new folder must be is refused. Moving files through it and then deleting it would lose them, and swapping it for a folder leaves a moment without the partition.

## Tests

`InterruptedWritesTest` crashes, fails and stalls six forms of write before each of their steps in turn, on a local disk, and one each on HDFS and on a disk that renames by copying. No real object store was tried.

It found three faults of the first version. Spark's in-memory catalog does not move a renamed table's partitions, so the new table of `saveAsTable` read as empty. A passing failure could lose the `_SUCCESS` of a dynamic overwrite. Both are mended.
And a new folder reads as empty, to a reader with its own schema, until its markers are there and before any row is. [A later check](../checks/writes-and-clients.md) closed that, except on object stores.

## Two gaps that markers left

**A new folder on an object store** read as empty, since the write's hidden claim made it exist before any marker did. Keeping the claim beside the folder would have had every writer list the parent, which it may not be allowed to.
So the folder now begins as a marker, by the rename of a folder that holds only that. A move of the file alone needs its parent on some stores, and a file that is being created has no bytes yet, which readers skip.
Each write has its own, or one that gives up would uncover another's claim. A commit lists them all among the files that it removes, so the next write repairs a crash as before.

**A listing that outlasts a whole commit** sees one partition before it and another after it. No writer can prevent that: both states are right when they are seen, and a writer could only spoil the first by renaming old files, which would fail every earlier reader.
A reader can find it out. A write that shows in a listing had all its files in place, and Spark puts the write's id into their names, so a second listing must have no more of them. `load` and `RequireWholeWrites` do that, which doubles the cost of listing Spark's files; it was not timed.
They refuse and do not list again, since the partitions' types have been inferred by then. Stock Spark is not reached.

## Every reader that runs our code

The second listing first missed six readers. Each has a test in `RepeatedWritesTest`, which publishes an append at a gate inside the listing.

| Reader | Why it was missed | Now |
|---|---|---|
| Several paths with wildcards, or one wildcard in SQL | Spark keeps only what they matched | A rule keeps the patterns in an option, and they are matched again |
| A file source of Spark's second API | It has another kind of relation | It is checked alike |
| A listing after a refresh | A listing was checked once, by its object | It is known by its first file's status, which a refresh replaces |
| A load with several paths | Each was checked by itself | They are also checked together, and a client lists all before it uploads any |
| A catalog's partitioned table | Spark lists a partition when it is first needed, and caches it. No race is needed, only another program's write between two queries | `WholeWritesFileIndex` compares each new listing with an uncached one, and lists again if it has a part. A digest remembers those that passed, so a repeated query still lists nothing |
| A night's pin of a folder | It is a listing of our own | It is made anew until it passes |

The second listings were not timed. The catalog's table and the pin can list again without refusing, since no type is inferred from them.

## No writer can protect a reader that checks nothing

Let a table have the folder `part=1`, and let an append add rows to it and to a new `part=2`. A stock reader lists the table's folder and finds `part=1`. It pauses, the whole append happens, and it then lists and reads `part=1`.

A second reader begins after the append. It must succeed, and find the new rows in `part=1`. From the pause on, the first reader makes only requests that the second also makes, to the same state, so it gets the same answers and succeeds too. It never looks at `part=2`.
A reader leaves no trace, so the writer cannot wait for it. Markers, the order of renames and locks all end with the commit, and change nothing here.

The one way out is that the second reader makes other requests, because the append has given `part=1` a new name. But Spark takes a partition's value from that name, other readers name the folder in their paths and catalogs, and a catalog's missing partition reads as empty.
So that would trade a rare part of an append for wrong answers after every one. This is a limit of plain folders, which Spark's own committer has for the whole length of its commit, and the reason for table formats. The manual states it.

## Cost

Overwrites on a local disk, in turn with Spark's own committer in one embedded engine, on a heavily loaded machine. These are the seconds of three runs after a first. The earlier `StagedWrites` was not timed.

| Overwrite | This protocol | Spark's |
|---|---|---|
| One small file | 1.7 to 2.3 | 1.6 to 1.9 |
| 20 million rows in 8 files | 2.5 to 2.8 | 2.3 to 2.5 |
| 400 files | 7.2 to 8.1 | 5.9 to 8.1 |
| 500 partitions of one row | 13.7 to 19.5 | 6.2 to 11.8 |

Each changed folder costs a marker or two, which the driver writes, moves and deletes one at a time. On a local disk it also syncs each new file, which Spark does not.

A reader that lists a folder during an append now fails, where it used to get a part of that append. [The manual](../../docs/reference/writing-files.md#limits) lists the readers that a marker cannot reach.
