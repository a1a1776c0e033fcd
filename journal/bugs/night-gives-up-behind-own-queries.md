# A night gave up while the gateway was busy with the night's own queries

**Found by.** The audit of `167f65e`.

**How it showed.** With queries that ran for longer than the wait for a turn and the patience together, those that waited were refused, and the night stopped with exit code 3.
Two refusals with a long run between them did the same.

**Cause.** Only a query's success counted as a sign of life.

**Fix.** After `LIMIT_REACHED` the night asks the gateway whether one of its own queries is running, and if so the patience begins again. The gateway's time-out for
that query bounds this. It also begins again after a run that failed had lasted longer than the patience, six times at most between two successes.

**Test.** `AwkwardNightsTest` and `RetryPolicyTest`.

**Cost.** One more call for each such refusal.
