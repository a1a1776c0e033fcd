# Trying to break the exact casts

A tester who wrote none of [the rules for implicit casts](../bugs/implicit-casts-lose-digits.md) used them as an analyst would, and read the tests that they replaced.
The core held: no wrong row came from decimals alone. The holes were casts under parents that the rule did not list, and overflows without ANSI mode.

## What was tried

"The old build" is one from just before the new rules.

| Trial | Outcome |
|---|---|
| 150 random queries and 10 calls of `rings()` over seven types of number, texts and four parameters, against Python's `decimal`, with ANSI mode on and off. They had joins, `IN` and `NOT IN` subqueries, set operations, choices, arrays, maps, structs, groups, running sums and `RANGE` frames | All right |
| 12 random `DELETE`, `UPDATE` and `MERGE` statements of that kind | All right |
| The 156 distinct queries as one night, with no join left to Spark | All right. The table had 24 rows, so this says little about reduction |
| About 260 statements written by hand, on the old build and the new, in both modes | The finds below |
| 647 queries of the seven nights in `bench/` and of `bench/queries`, one for each shape. They were analysed, not run | None is refused or gets a check. No result's type and no 38-digit column within a plan changed |
| The 26 queries in the manual's SQL blocks, run on both builds | The same rows. Three need tables that the trial lacked |
| Typed arguments of `sql(text, arguments)`, which is how a Connect client's arrive | As for literals. No real client was used |

Two calls of `paths()` were right, one of which the old build got wrong. Seven of Spark's golden files were run too.
`decimalArithmeticOperations` has more places, and one sum of 32 whole digits now overflows. `predicate-functions` has two times beside a date, which are refused.
`inline-table` raises two errors in the analyser instead of the parser. The other files that CI leaves out were not run again.

## Found and fixed

The old build had the first six too. The last two came with the new rules.

| Find | Fix |
|---|---|
| `INSERT ... VALUES (1234567890123456.78), (1e3)` stored 1234567890123456.80, since one `1e3` makes the column a DOUBLE | A `VALUES` list fails if that changes a number |
| `SET amount = double('NaN')` stored NULL | `CastLoss` counts a NaN or an infinity as lost |
| `day - :at` dropped the time of day. A difference with a `TIMESTAMP_NTZ`, and `convert_timezone`, dropped an offset | These casts are checked like those of a comparison |
| `timestampadd(HOUR, 1.5, ts)` added one hour, and `make_interval` and `add_months` also cut their counts | A function that gives a time or an interval refuses a fraction of a unit |
| `SET VAR` and a SQL function's parameters rounded their values, and cut times | They are refused like other assignments |
| Without ANSI mode, `IN` still compared texts beside a DOUBLE, or beside a DATE and a TIMESTAMP together | The operands take the widest of their other types |
| Without ANSI mode, `avg(amount * share)` over a trillion, a sum of 22 places over 10^16 and a quotient with added places were NULL. The old build gave their values | They fail, as sums and products of two values already did |
| An overflow advised turning ANSI mode off, which no longer helps. A refused recursion named no way out | The command line and a night say what to round or cast. A Connect client still gets Spark's words |

## Left as it is

- **A quotient leaves few whole digits.** `1 / sum(amount)` has 29 places, so its union with a total fails from a billion. An average adds four places to 22, and fails from a trillion.
  The old build answered both. Fewer places for every quotient would change ordinary answers, and a limit of 18 places would round `ratio + 0`. It is a known issue.
- A comparison of an account of 20 digits with a ratio of 20 places fails too, and the old build answered it. The manual has that limit.
- `CASE WHEN length(:at) = 10 THEN day = :at ELSE ts = :at END` is refused for its branch that is never taken, probably because Spark's `SpecialDatetimeValues` computes every constant that is cast to a date.
  A check that is not constant would pass here, but would delay every such refusal until rows reach it. Write `date(:at)` in that branch.
- `substr(s, 1, length(s) / 2)` and `year(text)` still take what they need. Refusing them would break common idioms. A `DECLARE` and a function's `RETURNS` round like written casts.
- **On a site's own Spark, a session's first `VALUES` is computed by the parser**, before any rule can change a setting. A parser of ours around Spark's could set it, but would hide other extensions' parsers from code that looks for them. It is a known issue.
- A number beside a real DOUBLE in a union or a choice still becomes floating. A check there would cost `coalesce(amount, score)` its kernel.
- A client's string argument is a STRING, so `:low < :high` orders two of them as texts. Only `--param` has no type.
- Without ANSI mode a choice or union of a number and a text is a text, and is ordered as one. The manual said otherwise for a quoted numeral, and was corrected.
- Refused assignments will be the most noticed change. `SET amount = amount / 3` and an `INSERT` of `0.1D + 0.2D` into a DECIMAL now fail. The message has the value, the type and the way out, but not the column.

## The query fuzzer's oracle

Seed 574 of `FuzzerTest` failed under the new rules, and the oracle was wrong. For `y = 2e-18` in a DECIMAL(38, 18), stock Spark rounds `y * 2` to zero and loses the row with `y * 2 > y`.
Now, if stock Spark disagrees about a block that has arithmetic with added places, Spark with the mends and without the join decides. That is a counted excuse with a cap, and `ExactDecimalFuzzTest` checks the arithmetic itself.
The engine gives one row there, and exact fractions two, since the quotient `1e-18 / 2` keeps 18 places and is rounded up. The manual says that quotients are rounded.
The tester made this change, so it still needs a second reader.

## The replaced tests

Each is as strict as before. The new values that involve arithmetic were computed again by hand.

| Test | Verdict |
|---|---|
| `TextAndDecimalsTest` | Queries that were refused now assert their exact rows. Rounded values such as 1.39 became the exact ones, such as 1.386. Marked tests that only asked for no failure now assert values. The list of 38 digits beside 1.4 must still fail, now in both modes |
| Its `grouped-cast-hides-operand` | The test now demands the refusal that it called a bug. That is right, since `'1'` and `'1.4'` share a group and differ in `w > 1` |
| `TextParametersTest` | The test of a time beside a DATE demands a refusal, shows that the `DELETE` changed nothing, and checks the ways out. Rounding assignments became refusals that leave the table unchanged. `least(:low, :high)` is rightly 900 |
| `KernelFuzzTest` | `TextKey` is a part of the former `NumberKey`, and two rounding functions lost their excuse. It is slightly stricter |
| `TpcQueriesTest` | Decimals are compared after rounding to Spark's places. The schemas must still be equal but for three named pairs of types, so nothing else is loosened. The added places of those three have no oracle there |
