# The test of the planning limit failed on a fast machine

**Found by.** The project's own tests.

**How it showed.** `test_planning_is_stopped_before_a_request_has_become_a_query` failed once, because its request that is slow to parse was answered and not stopped.

**Cause.** The test was wrong. Its statement takes 2.3 s to parse, and so reached the limit of 4 s only with its analysis, or on a slower machine.

**Fix.** The statement has twelve such expressions. The limit and the assertion are unchanged.

**Test.** That test, which passed three times of three afterwards.

**Cost.** None.
