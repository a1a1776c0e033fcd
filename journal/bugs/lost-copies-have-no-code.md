# The loss of every copy of stored rows had no error code

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** The query failed with `FAILED`, so a client could not tell that running it again would help.

**Cause.** `ReplicatedRdd` threw a plain `SparkException`.

**Fix.** It throws `WORKERS_LOST`.

**Test.** `RepeatedLossesTest`.

**Cost.** None.
