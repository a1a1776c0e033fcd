# Spark's pages took up to twice the heap that it counted

**Found by.** A developer, in a heap dump of the layered night at scale 1, with query seed 43 and `-Xmx3g -XX:ActiveProcessorCount=32`.

**How it showed.** That night had [once run out of heap](heap-with-room-looks-full.md#the-night-is-still-open). When we ran it again it completed, but its heap overflowed into 19 full collections,
and one of them left 2,438 of 3,072 MiB in use. In a dump from its first third, the largest holder was the hash tables of Spark's broadcast joins. Each has a page, however few its rows. They took 510 MiB for 341 MiB of contents.

**Cause.** We set `spark.buffer.pageSize` to 4 MiB. A page is an array, and with its header of 16 bytes it is just too large for 4 MiB. The G1 collector gives a large array whole regions, so a page took 6 MiB
of that heap, and 8 MiB of an executor's. Spark lets pages fill nearly 60% of a heap by its own count, which is more than an executor has. Its default page size allows for the header, and ours did not.
The setting is as old as `167f65e`, but the night now moves seven times the rows.

**Fix.** A page is 16 bytes smaller. The same night then had 5 such collections, which left at most 2,295 MiB. Each figure is from one run.

**Test.** `DriverSettingsTest`.

**Cost.** None that shows. The layered night at scale 24 took 493 s shortly before the fix, and [498 and 482 s](../measurements/cost-of-the-fixes.md) after it.

**What remains.** A heap of over 8 GiB has regions of 8 or 16 MiB, unless it is an executor's. Pages share those with small objects, and a trial that mixed the two could fill only 60% and 73% of its heap with pages.
Spark's other large arrays have lengths that are powers of two, and lose the rest of a region as before.
`GreedyTaskPlugin` still counts mixed collections. At scale 24 those leave the heap nearly full, so one failed allocation would end the process. Counting only full ones would leave a thin margin,
since those left up to 79% in use at scale 1 and nearly 80% at scale 24, and its limit is 80%. An embedded engine also tries no task again, so the query would still fail.

With a heap of 29 GB the fix shows no gain: the heap forced 4 full collections before it, and 6 and 10 after. Regions of 4 MiB did not help there either. With them and the smaller pages the night took 474 s and forced 8, in one run.
We have no dump of that heap.

**The accounts add up to more than the heap.** This is from reading. In an embedded engine Spark manages nearly 60%. Reductions and covering queries may take about 19% beside that, and a night's checked plans 10%, which are held softly.
The copied sides of joins are in no account at all: `BroadcastProbe` allows each table 4% of the heap, and any of the queries in flight, up to 48, may have several. Nor are those queries' plans.

We could not make that sum fail. The layered night at scale 1, with query seed 43 and 32 processors, completed in 3 GB without a full collection. In 1.3 GB it completed too, with 17 full collections that left 390 to 1,048 MiB.
A dump of a further run in 1.3 GB, taken after a collection that left over 850 MiB, had about 810 MiB, with no one culprit: about 200 under the layout, 120 in Spark's block store, 55 in tables that queries had laid out, and over 150 in plans. These are sizes along shortest paths, not retained sizes.
Each is one run on a busy machine. Holding queries back by the heap's use was not built: at scale 24 mixed collections leave the heap nearly full of garbage, so that signal would stall a night that has room. One pool for all these accounts is the fix to try, with a dump at scale 24 first.
