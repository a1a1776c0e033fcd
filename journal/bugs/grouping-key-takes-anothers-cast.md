# A grouping key was rounded by another key's cast

**Found by.** An independent tester, who tried [the fix for wide decimals](wide-decimal-still-rounded.md), which caused it.

**How it showed.** Under `GROUP BY d, CAST(f AS DECIMAL(38)), d = f`, the last key was true for 1 and 1.4. Groups were merged, and a `DELETE` over them took the wrong rows.

**Cause.** Spark's equality takes an implicit cast for a written one. `KeepDigitsOfDecimals` therefore held that `d = f` could be computed from the other keys, and left its cast alone.

**Fix.** An implicit cast, or an expression with a coerced operand in it, no longer passes for another key.

**Test.** The three tests of `TextAndDecimalsTest` whose names begin with `aGroupingKey`.

**Cost.** None measured.

**Still open.** The earlier fix also refuses good queries: see `grouped-cast-hides-operand` and `keeping-digits-fails-good-queries` among the known issues.
No fix was tried. Undoing those parts would bring back wrong answers.

**Still open.** Another independent tester found that the fix brought a narrower case. A key that itself holds a coerced operand is not taken for a key, so its written cast again passes for the implicit one.
`norIsAKeyThatItselfComparesWideDecimals` shows it. Their attempt at a fix merged groups for `BETWEEN` and `nullif` keys, and was not kept.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
