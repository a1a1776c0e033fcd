# The command line gave up without asking a second time

**Found by.** The developers of the work that was set aside.

**How it showed.** In a fault run of the work that was [set aside](../decisions/set-aside.md), a command that began while a gateway was frozen ended with
`GATEWAY_UNAVAILABLE` two seconds after another had become ready. This tree had the same loop.

**Cause.** `GatewayFinder` has 20 s of patience, and a frozen gateway holds the first call for 20 s.

**Fix.** The patience begins when the first calls have failed.

**Test.** `GatewayFinderTest`.

**Cost.** If no gateway answers at all, the refusal comes after 40 s and not 20.
