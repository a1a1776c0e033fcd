# `explain` left out the blocks that run as probes

**Found by.** A developer who looked for the cause of `explain-missed-a-block`.

**How it showed.** Over a layout, a join of two tables reported one block, and `explain` listed none.

**Cause.** `explain` finds blocks by walking the reduced plan. A block that runs as probes is no longer in that plan. It tells the query's listener of itself, and `explain` took only the scans from there.

**Fix.** It takes those blocks too.

**Test.** `PlacedJoinsTest.andInWhatExplainGives`.

**Cost.** None. The one sighting behind `explain-missed-a-block` is older than probes, so it had another cause, and that entry stays.
