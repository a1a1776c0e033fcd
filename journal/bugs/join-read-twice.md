# A program could not read a join's RDD twice

**Found by.** The audit of `167f65e`.

**How it showed.** `zip`, `cartesian` and both sides of a join over a lazy checkpoint failed, with `SLACK_EXHAUSTED` or with "may not go on".

**Cause.** A second reader in another stage or in the same task was taken for a retry of the first. And a task that opened a partition twice would
have had to wait for itself.

**Fix.** Outside the join's own query, each stage, each of its partitions and each read within a task is a reader of its own. Before a task opens
another read, `JoinReaders` takes the rest of the one before into a buffer that can spill. Two reads of one partition that are opened together share
that buffer, so `zip` pairs each row with itself. [A later fix](readers-wait-for-each-other.md) ended the waiting between readers.

**Test.** `RereadJoinTest`, which also zips a join with itself and takes its product with itself.

**Cost.** Such a program's rows are copied once more, and a task that reads twice at once buffers a partition.
