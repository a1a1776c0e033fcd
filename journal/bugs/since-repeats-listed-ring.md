# `--since` repeated an old ring when a second of its accounts was listed

**Found by.** An independent tester.

**How it showed.** With `through => TABLE(watchlist)`, an old ring came again if the newly listed account came before the old one in the ring.

**Cause.** A ring belongs to the block of its first listed account. `since` rewrote each block's semi join by itself, so a ring that moved to an earlier block was new there.

**Fix.** The blocks are marked as `ListedRings`. `RingsThroughList` gives the rings with a new hop through the whole list, and the old rings through a new account that have no account on the old list.

**Test.** `SinceExpansionsTest.givesThePresentAnswerWithoutTheEarlier`, over all 256 ways for a ring of three to be listed and to be closed.

**Cost.** If the list has new rows, each block has one more branch, with an anti join for each hop. It was not timed.
