# Numerals were ordered as text, and an account beside a DOUBLE became its neighbour

**Found by.** [An independent tester](../checks/exact-casts.md#left-as-it-is).

| How it showed | Cause | Fix |
|---|---|---|
| With a client's strings '900' and '1000', `:low < :high` was false | Only `--param` was traced | `NumeralOrder` knows an argument by its place in the statement. A string may be meant as one, so the query is refused if the two orders differ |
| Without ANSI mode, `max(coalesce(n, '0'))` was 900 beside 1000 | A choice or union of a number and a text is a text | An order of such a value is refused, unless a word such as 'total' is among its alternatives |
| `coalesce(account, 0D)` gave a neighbouring account | A cast beside a real DOUBLE had no check | A choice or union checks whole numbers. Amounts are not checked, and keep their kernel |

The keys of `result_changes` were mended earlier. A comparison with a DOUBLE is still floating, as in every SQL engine, since that operand has already lost its digits.

**A wrong guess.** We first marked the arguments with a comment, as `--param` is marked. But Spark gives their literals the original text for an origin, which lacks the comment.

**Test.** `TextParametersTest.norAreAClientsStrings`, and `withoutAnsiANumberThatMeetsATextIsNotOrderedAsOne` and `anAccountBesideADoubleDoesNotBecomeItsNeighbour` in `TextAndDecimalsTest`.

**Cost.** A BIGINT in a choice with a DOUBLE is checked in each row, outside the kernels. That was not timed.
