# A detached night of `admin` outlived the replacement of its token

**Found by.** An independent tester.

**How it showed.** The nodes were stopped, `operator.token` was changed, and they were started. The old token was refused, but its night was taken over and completed.

**Cause.** `UserRegistry.stillHas` is always true for `admin`, whose token cannot change while a gateway runs. A stored night outlives the gateway.

**Fix.** A takeover compares the stored night's token with that of `admin`, and ends the night with `BAD_CREDENTIALS` if they differ.

**Test.** `UserRegistryTest.storedWorkOfAdminNeedsThePresentToken`.

**Cost.** After replacing that token, an operator must submit such a night again. It keeps its published results.
