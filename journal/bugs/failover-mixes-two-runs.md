# After a failover, a result held the files of two runs

**Found by.** The audit of `167f65e`.

**How it showed.** A query lost its first gateway, which went on running it. The command exited with 0, and its folder had 249,961 rows of one version and 550,039 of the next. With other timings good input got exit code 2, "already exists" or "is still running".

**Cause.** All attempts had one id, which names the files that a gateway keeps for the client. The client looked for a published result only before an attempt, and not after it.

**Fix.** Each attempt has an id of its own. After a failure that does not rule a result out, the client reads the folder's report, and adopts it if it has any of the command's ids. Nights and uploads already had a new name for each attempt. A night also looks at the folder after a run that ends with `FAILED`, as one with a damaged reply does, so that its last run is not reported as failed beside its result.

**Test.** `RemoteCommandsTest.eachAttemptAtAQueryIsARunOfItsOwn`, `whatAnAbandonedAttemptPublishesIsTheResult` and `aNightAdoptsAtOnceWhatARunPublishedWithADamagedReply`.

**Cost.** The files of an abandoned attempt stay on the cluster until they are swept, a day later.
