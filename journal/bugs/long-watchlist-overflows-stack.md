# A long watchlist overflowed the stack

**Found by.** An independent tester.

**How it showed.** A night failed `WHERE src = 1 OR dst = 1 OR src = 2 ...` for 1,500 accounts with a `StackOverflowError`. `--no-reduce` answered it.

**Cause.** Spark's parser makes a balanced tree of the alternatives. `AlternativeSeeks` split it, and joined the parts again into a chain as deep as the list was long.

**Fix.** It builds a balanced tree, and so does `ScreensByKey`, the one other place that joins a query's alternatives again. That second change has no test of its own.
Long lists of `AND` and long sums [needed another fix](long-chains-overflow-stack.md).

**Test.** `AlternativeSeeksTest`.
