# A random text was computed twice for one comparison

**Found by.** An independent tester, who tried [the fix for quoted fractions](fraction-takes-keys-type.md), which caused it.

**How it showed.** With ANSI mode off, `if(rand() < 0.5, '1', 'x') = 1` held for a quarter of the rows instead of half.

**Cause.** `ExactComparisons` computed the text once to see whether Spark's cast is NULL, and again for its number.

**Fix.** A text that is not deterministic is computed only for its number.

**Test.** `TextAndDecimalsTest.aRandomTextIsComputedOnce`.

**Cost.** Such a text compares as its number even where Spark's cast is NULL, as for `'1e3'`.

**Still open.** The tester also found the known issues `text-against-integer-without-ansi`, which Spark has too, and `lone-point-is-not-zero`, which the earlier fix caused. No fix was tried.
