# A value that was refused as too large became a null

**Found by.** A tester who read the fix for [large constants](constant-crashes-gateway.md).

**How it showed.** `try_to_binary(repeat(s, n), 'utf-8')` gave null where the string was over the limit for one value. So did `try_add` on a date.

**Cause.** Spark's `TryEval` takes every exception in its arguments for an error in the data, and the refusal is an exception.

**Fix.** The `try_` functions have a `TryUnlessRefused` in its place, which lets the refusal pass. The refusal stays an exception, since the join
must defer it like any other error in a row that Spark might never have evaluated.

**Test.** `aRefusalIsNotTakenForANull`, in `ValueLimitsTest`.

**Cost.** Such a query now fails with `OUT_OF_MEMORY`.
