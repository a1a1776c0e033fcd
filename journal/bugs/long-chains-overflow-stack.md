# Long conditions, long sums and deep variants overflowed the stack

**Found by.** An independent tester, and [a test that failed by chance](../checks/a-steady-suite.md#a-stack-that-was-nearly-large-enough).

**How it showed.** A night failed 2,500 terms joined by `AND`, and a sum of 800, with a bare `StackOverflowError`. Printing a `VARIANT` of 1,100 levels, which a load accepts, sometimes did the same.

**Cause.** Spark recurses for each term and each level, and Java's usual stack has 1 MiB. Balancing our own trees would not do, since Spark's optimiser joins the terms into a chain again.

**Fix.** `jvm.options` gives each thread 8 MiB. What overflows even that fails with `BAD_SQL`.
With a larger stack alone, the 2,500 terms took 44 s on one table and over 100 s on a triangle, in single runs on a busy machine. Spark's `BooleanSimplification` splits the rest of the chain at each link, which is cubic.
So `BundleLongConjunctions` hides each long run of terms over the same columns as one term, in a condition of over 400.

Another tester broke both halves of the first fix. It bundled all the terms over one table, so `z <> 0` was hidden among terms on other columns, and `12 / z` was pushed down without it.
And 30,000 nested brackets, which had overflowed the stack at once, now kept the parser busy until the gateway's heap was full. `NestingGuard` refuses more than 1,000 levels of brackets, `CASE`s and types.

**Test.** `LongChainsTest`, `textThatIsNestedTooDeeplyIsRefusedBeforeItIsParsed` in `ValueLimitsTest`, and `VariantBytesTest`, which has its ordinary stack again.

**Cost.** A bundled term skips no files. A stack takes only the pages that it touches.

**Limits.** Thousands of terms that can fail and take turns between columns are still slow to plan, until the query's timeout. A Spark of your own has the stacks that you give it.
