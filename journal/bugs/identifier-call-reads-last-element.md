# A NULL index read the last element through IDENTIFIER

**Found by.** An independent tester.

**How it showed.** `IDENTIFIER('element_at')(array('l', 'm', 'h'), risk)` was `h` where `risk` was NULL.

**Cause.** [`NullableElements`](null-index-reads-last-element.md) looked for the function's name before Spark had computed it.

**Fix.** The rule wraps the builder of such a call, and so sees the call as soon as it has a name.

**Test.** `NullArgumentsTest`.

**Cost.** None.
