# A cold start could form a majority without the most advanced disk

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** In two tests of `QuorumColdStart`, a member with an old disk was allowed to join one that lags, although the third had
more than either. Those two would cut the last loads off the log. Neither case was seen on a real cluster.

**Cause.** The 20 s for a missing member were counted from when a majority was first present. So they had often passed already when the
best member missed one poll. Also, the two best were admitted even if the third still ran. If the second started first, it made a
majority with the third, and the best was kept out.

**Fix.** The 20 s begin anew whenever a member goes missing. Members that run take their places in the majority first, and the
places that are left go to the most advanced.

**Test.** `theGraceBeginsWhenAMemberGoesMissing` and `aLaggingMemberThatStillRunsIsJoinedOnlyByTheBest`, in `QuorumColdStartTest`.

**Cost.** If a coordinator is lost during a cold start, the others wait up to 20 s longer.
