# The common type of a long decimal dropped digits

**Found by.** An independent tester, and the author of [the fix for quoted numbers](text-meets-decimal-as-double.md).

**How it showed.** Over a DECIMAL(38, 0), `DELETE ... WHERE d >= 1.4` deleted the 1, a join matched it with a stored 1.4, and `coalesce(d, 1.4)` gave 1. `acct IN (SELECT text ...)` matched neighbouring accounts.

**Cause.** Spark casts the operands to a common type, which is DOUBLE beside a text, and loses places where it would pass 38 digits.

**Fix.** `KeepDigitsOfDecimals` replaces `CompareTextExactly`. A comparison takes the first of these forms that applies:

1. Constants take the type of the decimal that they meet, rounded in the direction that keeps the outcome: `d >= 1.4` is `d >= 2`.
2. An inequality between decimals rounds the longer fraction in that direction too.
3. Each operand becomes a `NumberKey`, a string that compares as its number does. This serves as a join's key, keeps NULLs, and passes through choices such as `coalesce`.

Where the common type is that of a result, `Unrounded` fails the query on a value that would change. `Approximations` follows the results of rounding arithmetic through the plan, and leaves those to Spark
if six places remain. [An earlier attempt](fraction-rounded-to-wide-decimal.md) failed for lack of that. Spark marks neither a Connect client's casts nor `double(x)` as the user's, so `ImplicitCast` now does.
The fuzzer's seed 194 showed that a join's optimised inputs pass the rule again, so it also marks the casts that it has left alone.

`KernelFuzzTest` found that the vector operators skipped the check, since they took it for a mere tag. That test now demands kernels of such calls only as Spark plans them, and still compares both forms with generated code.

**Not tried.** Giving a result more places and fewer whole digits, as Spark 3 did. That would change the types of stored views and of queries that work.

**Test.** `TextAndDecimalsTest`, and `TextParametersTest` for `DELETE`, `UPDATE` and `MERGE`.

**Cost.** A query that rounded a stored value or a constant in silence now fails. At first so did `if(c, amount, amount * 0.9)` over a DECIMAL(38, 2). That is an ordinary query, so a computed value is still rounded to such a type.
The second and third forms and the check have no vector kernel, and the third builds a string for each value. No time was measured.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
