# A request could spin for ever before it had become a query

**Found by.** A developer who read [the limit on planning](slow-check-holds-up-night.md).

**How it showed.** An endless regular expression in `VALUES`, in a request for a schema or over a DataFrame's local rows kept a gateway's thread busy for ever.
A long list inside a hundred parentheses kept the parser busy. Neither `planningTimeout` nor a cancellation stopped them.

**Cause.** A stock client's request got its `PlanningLimit` only when it was about to be optimised, and only if it needed workers. No limit stopped a thread in the parser.

**Fix.** `RequestPlanningLimit` watches each request from its start, and answers it with `CANCELLED` at the limit. A thread may also be stopped in the parser, except while it adds to the
states that all parsers share. Time counts only against a thread's latest limit, so a statement that plans many queries is not charged for them all.

**Test.** `test_stuck_requests.py`.

**Cost.** Parsing and analysis now count against `planningTimeout`. Such a request is still not among `queries()`. It took no turn either, which was [partly mended later](planning-takes-no-turn.md).
