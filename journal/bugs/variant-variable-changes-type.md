# A VARIANT variable changed its type in a failover

**Found by.** A tester of the clients.

**How it showed.** A date in a `VARIANT` variable came back as a string, and a double as a decimal.

**Cause.** The value was restored through JSON, and its digest was of the same text.

**Fix.** JSON serves only for the parts that it keeps exactly. The others are written as typed constants.

**Test.** `aVariantIsRestoredWithItsTypes`, in `ProceduresTest`.

**Cost.** No SQL makes a `VARIANT` that holds a UUID, so a session with one ends with its gateway.
