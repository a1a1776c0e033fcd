# A night's pin on its version lapsed after a day

**Found by.** A tester who read the night's code.

**How it showed.** It was not seen in a run. After 24 hours, `expire` could remove the version of a night that was still running, and so fail its remaining queries.

**Cause.** The night pinned its version once, and a pin lasts for a day.

**Fix.** `BatchRunner` renews the pin every ten minutes.

**Test.** `BatchRunnerTest.aNightThatIsStillRunningRenewsItsPin`.

**Cost.** One more call in ten minutes. The version of a night that has stopped unfinished is kept for a day from then, rather than from its start.
