# An idle layout's spares could push the next layout into files

**Found by.** An independent tester, by reading the change that added spare shards. It was in no release.

**How it showed.** It was not reproduced. Two layouts of 40% of the heaps each fit together. If the first had spares, only half of the second would have got onto the heaps.

**Cause.** `LayoutCache` added up the layouts without their spares, and nothing ever drops a spare.

**Fix.** A new layout's room is reckoned with the spares that the others have. So the idle layout gives way.

**Test.** None. It would need layouts that fill the executors' heaps.

**Cost.** The whole idle layout goes, where its spares would be enough. A layout that is in use keeps its spares, and the new one may then still need files.
