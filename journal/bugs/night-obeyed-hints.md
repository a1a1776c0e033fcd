# A night's file could use hints, which its author cannot

**Found by.** A developer who tried to get round the gateway's guards.

**How it showed.** On a secure gateway, a night that an operator had started left a join with `/*+ MERGE(a, b) */` to Spark, which gives no estimate.
`BROADCAST` could likewise have gathered any table on the gateway.

**Cause.** Hints are switched off in an analyst's session, and a night runs in the session of whoever starts it.

**Fix.** A secure gateway analyses a night's query with hints switched off.

**Test.** `test_a_nights_hints_are_ignored_as_an_analysts_are`, in `test_smuggling.py`.

**Cost.** An operator's own files lose their hints too, in a night on a secure cluster.
