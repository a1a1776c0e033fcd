# Printing 1,000 rows failed once a stage had 2,000 tasks

**Found by.** An independent tester.

**How it showed.** `query` printed 1,000 rows of 600 bytes from 20 tasks. From 2,000 it failed at `spark.driver.maxResultSize`, or with `LIMIT_REACHED`.

**Cause.** No task knows whether its rows are among the first, so each sent 1,000, and the driver held them all before it cut.

| Option, judged by reading | Why not |
|---|---|
| Drop replies as they come | They still cross the network, and Spark still adds up their sizes |
| Run ever more partitions at once, as `take` does | The count needs them all, and a small result would wait for each wave |
| Count first, and run the first partitions again | Their rows would move twice without a fault, and might differ from those that were counted |

**Fix.** The tasks share 16 MiB for their replies. One with more writes its first rows to a block on its executor's disk (`ParkedRows`), and the driver fetches only the blocks that it needs.
If one is lost, that partition is computed again, with its count. Since replies now have a bound, a preview's lanes may read shuffles, as those of a result in files do.

**Test.** `ResultPreviewTest`.

**Cost.** A large preview writes up to `max_rows` rows for each task to scratch disks, until its query ends.
