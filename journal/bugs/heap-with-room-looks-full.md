# A heap that had room could be reported as full

**Found by.** A developer, while looking for the cause of a night that ran out of memory.

**How it showed.** Under our JVM options, a program in which some threads compress and others allocate died of `OutOfMemoryError` in 12 runs of 12, with under half of its heap in use.
Every executor does both. It has not been shown on a cluster.

**Cause.** Native compression holds off the collector. Java 17 lets an allocation wait for it twice, and then gives up (JDK-8192647).

**Fix.** `jvm.options` lets it wait 100 times. The same program then passed 12 runs of 12.

**Test.** `JvmOptionsTest`. Without the fix it fails by chance, though nearly always.

**Cost.** None that we know of.

## The night is still open

The layered night at scale 24 ended with exit code 52 in one run of three at `daedcb00`, embedded and with a heap of 29 GB. No stack trace was kept, so we do not know whether this was its cause.
At scale 1, with 32 tasks in a heap of 3 GB, it ended so once too, and there the collector's log shows another cause. One large array found no room while 2 GB were live. A mixed collection had just left the
heap nearly full, so `GreedyTaskPlugin` did not take the error for that of one request, and ended the process. The same command then completed the last 11 queries.
Counting only full collections would tell the two apart, but the JVM reports those only by notifications, which a full heap may lose. [One cause of that full heap](pages-take-more-than-counted.md) is mended. The rest is the known issue `heavy-night-fills-embedded-heap`.
