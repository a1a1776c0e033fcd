# One analyst could keep many of a gateway's threads planning

**Found by.** A developer who wrote [the limit on a request's planning](request-plans-without-a-limit.md), and a tester who read it.

**How it showed.** Each request with an endless regular expression in `VALUES` kept a thread busy for `planningTimeout`, however many its analyst had sent.

**Cause.** A request waits for its turn only once it has become a query.

**Fix.** After 10 s of processor time a request needs one of its user's `PlanningLimit.Turns`, of which there are as many as the user may run queries.
Without one it is stopped, and answered with `LIMIT_REACHED`. A turn from the start would also hold up the calls that watch and cancel queries.

**Test.** `EndlessPlanningTest`.

**Cost.** An analyst's fifth request at once that takes so long to analyse is refused. It does not wait.

**What stayed open,** until `PlanningTurns` ([one-scheduler.md](../decisions/one-scheduler.md)). The first 10 s needed no turn. Of 120 such requests on three cores, all were still busy
half a minute after they had been cancelled. `PlanningLimit` overlooks a thread that has hardly run between two looks, but adding that time up did not help.
The likely reason is that each reading of a stack waits for every busy thread to halt.
