# 1.4 found the key 1 in a map and in a PIVOT

**Found by.** The author of [the fix for long decimals](bug-common-type-drops-digits.md).

**How it showed.** `map(d, 7)[1.4]` gave 7 where `d` was 1, and the cell of `PIVOT (... FOR d IN (1.4))` had the rows of 1.

**Cause.** Spark casts both to the type of the key.

**Fix.** A subscript that the cast would change finds nothing. A `PIVOT` refuses such a value, whose cell could never have a row.

**Still open.** With ANSI mode off, `id = '1.4'` matches 1. That is the cast which that mode asks for, and no fix was tried.

**Test.** `TextAndDecimalsTest.otherValuesPass` and `aValueThatTheCommonTypeWouldChangeIsRefused`.

**Cost.** Such a subscript is computed three times. A `PIVOT` takes one more round of the analyser.
