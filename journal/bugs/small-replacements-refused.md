# Small replacements over local rows were refused as too large

**Found by.** A tester who read the fix for [large constants](constant-crashes-gateway.md).

**How it showed.** `replace(s, 'z', r)` over a `createDataFrame` of 3 MB failed with `OUT_OF_MEMORY` on a gateway of 2 GB, though nothing matched.

**Cause.** A gateway charged each call its upper bound, which is the text's length times the replacement's, and added those up over all rows.

**Fix.** An upper bound now only decides whether one value may be made, and the query is charged the value's real size. Where the bound of
`replace` or `regexp_replace` is over 1 MiB, the matches are counted first.

**Test.** `aReplacementIsChargedByItsMatches`, in `ValueLimitsTest`.

**Cost.** A gateway searches such a text twice. `replace` under a collation keeps the loose bound for one value.
