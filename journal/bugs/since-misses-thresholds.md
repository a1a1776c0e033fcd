# `--since` missed the accounts that passed a threshold, and repeated old rings without a word

**Found by.** An independent tester.

**How it showed.** A structuring hunt with `HAVING count(*) >= 5` gave 2 of 73 new alerts, and was complete. After a reload of identical accounts, 385 old rings were new.

**Cause.** Aggregates cover the new tuples, so `HAVING` tested today's count. The manual said so, but nobody who writes that hunt means it. A load that replaces a table gives all rows a new version.

| Option | |
|---|---|
| Test the whole groups that have a new tuple | Repeats an alert on each day that the account pays, and `count(*)` would mean one thing in `HAVING` and another in `SELECT` |
| Give the present result less that of version V | Needs the old version, costs two whole queries, and repeats each alert whose count has grown |
| Refuse `HAVING` | Misses an outer `WHERE`, a filter on a rank and `CASE WHEN count(*) >= 5` |
| **Follow each aggregate through the plan, and refuse any test of it** | The analyst says which of three meanings is wanted, each in one line |

**Fix.** `AggregateTests` lists what may be done with an aggregate: showing it, computing with it, sorting by it and aggregating it again. So a step that it does not know is refused.
`since(TABLE(hunt), V)` is refused like `--since`, because it is the same request. With `since` below the `GROUP BY`, the query asks for just the new rows' count, and runs.

The rewrite assumed that a new row can only make `NOT IN` and `NOT EXISTS` false. That is untrue of `NOT IN (... HAVING count(*) < 5)`, which is the same hunt turned round. Leaving out hubs
with `HAVING count(*) > 10000` is common and sound, so a lower bound on a `count` or `max` is allowed there. One on a `sum` is not, since amounts may be negative.

My first version also refused `ORDER BY sum(amount) DESC LIMIT 100`, as a filter on a rank. But the varied night has that query, and there it plainly means the largest senders in the new rings.
It sets no threshold, and nobody takes it for all alerts. So it stays, as does `max_by`.

**Thresholds in other forms.** The first fix listed the expressions that are tests, and took a subquery with one value for a constant. Both were guesses: `sign(count(*) - 4)` is a test, and
`(SELECT count(*) ...) >= 5` lets old tuples through. Now the expressions that may take an aggregate are listed, and a subquery is a constant only under `VERSION AS OF`. Looking for the same kind found a third guess:
that a `NOT IN` without aggregates only ever gains rows. It loses some through `EXCEPT`, an outer join or a second negation, so `Exclusions` lists the steps that keep their rows.
Evaluating such a subquery over both the old and the present rows would be exact, but reads every old tuple, which is what `since` is there to avoid.

**Replaced tables.** Comparing a reload with the old rows would need keys, and a join of both. Refusing would stop the night of a site that reloads its accounts daily, for a result that misses nothing.
So `ReplacedTables` adds a note for each table that had rows in version V and now has only later ones. That needs no record of the statement, and manifests outlive their versions, so it also works in older stores and after `expire`.

**Test.** `SinceTest.refusesATestOfAnAggregateAndNamesTheAlternatives`, `ReplacedTablesTest` and `SinceCommandsTest`. The fuzzer's `HAVING count(*) > 1` asserted the old meaning, and now tests the group's key.

**Cost.** A guard such as `CASE WHEN count(*) > 0` needs `since` below the `GROUP BY`. `nullif(count(*), 0)` does not.
