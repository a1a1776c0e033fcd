# Spark's own wrong answers: a case, the cause and the fix of each

Stock Spark 4.1.4 gives these answers with none of our code installed. Most cases need no table, and all but the fifth and the seventh go wrong in local mode with the default settings.
This is true of `04033450`. [The manual](../../docs/reference/spark-fixes.md) lists what the fixes mean for a user, under the same numbers.

## 1. Floating sums that differ in their order are taken for one

```sql
SELECT x + y + z, z + y + x FROM (SELECT /*+ REPARTITION(1) */ * FROM VALUES (0.1D, 0.2D, 0.3D) AS t(x, y, z));
```

Spark gives `0.6000000000000001` twice. The second column should be `0.6`, as it is without the hint.

`Add` and `Multiply` canonicalise a chain as a set of terms, whatever their type, so subexpression elimination computes only one of the two.
Filters and exchanges are merged in the same way. **`KeepFloatingPointOrder`** marks each partial result, which ends the chain there.

## 2. A correlated LIMIT loses its correlation

```sql
SELECT t.id, l.id FROM range(1, 3) t, LATERAL (SELECT u.id FROM range(9) u WHERE u.id = t.id * 2 ORDER BY u.id LIMIT 1) l;
```

Spark gives no rows. The answer is `(1, 2)` and `(2, 4)`.

`DecorrelateInnerQuery` turns the LIMIT into `row_number()` over one group for each outer row. It moves the equality above the LIMIT, but
groups by it only if one bare column equals one bare outer column, so here the LIMIT counts the rows of all groups together. It also overlooks
a sort that lies below a projection. **`KeepCorrelationUnderLimit`** keeps such an equality in place, and moves such a projection above the LIMIT.

If an operator above the LIMIT reads another outer column, as the condition of a second LIMIT around it may, Spark repeats the rows for each of that
column's values, but does not group by it. The rule mentions every such column below the LIMIT, in a filter that is always true, and Spark then does.
Where the conditions below the LIMIT read only the outer row, Spark finds no groups and drops the sort, so the rule keeps those in place too.
It judges each condition as Spark will see it, with functions such as `equal_null` expanded and common factors taken out of an OR.

## 3. A subquery in the SELECT list comes between a LIMIT and its sort

```sql
SELECT id, (SELECT max(b.id) FROM range(9) b WHERE b.id = a.id) FROM (SELECT id FROM range(9) ORDER BY id DESC LIMIT 1) a;
```

Spark gives `(0, 0)`. The answer is `(8, 8)`.

`PushProjectionThroughLimitAndOffset` moves the projection below the LIMIT, where its subquery becomes a join, and `EliminateSorts` then drops
the sort below that join. The first of these rules is [turned off](#optimisations-that-are-turned-off).

## 4. A LIMIT above an OFFSET is dropped

```sql
SELECT count(*) FROM (
  SELECT 1 FROM range(5) a
  FULL JOIN (SELECT id FROM range(3000000) WHERE id % 7 > 0 ORDER BY hash(id) LIMIT 24 OFFSET 2) b USING (id)
  LIMIT 7);
```

Spark gives 29. The answer is 7. The large side must finish after the small one.

Where the rows below an `Offset` cannot be counted, Spark estimates that it leaves none. Until that stage has run, adaptive execution takes the
estimate for an upper bound, and removes any LIMIT, sort or DISTINCT above it as needless. The two adaptive rules that do so are [turned off](#optimisations-that-are-turned-off).

## 5. A LIMIT gathers sorted partitions in any order

```python
query = "SELECT id, id % 9 BETWEEN 1 AND 2 FROM (SELECT id FROM range(0, 200000, 1, 16) ORDER BY -id LIMIT 1)"
list(spark.sql(query).toLocalIterator())
```

The row should have the id 199999. On several executors, with `spark.sql.adaptive.coalescePartitions.enabled=false` so that the sort keeps
several partitions, Spark often gives another.

Spark plans a top-N only where at most one projection lies between the LIMIT and the sort, and BETWEEN makes a second. `collect()` then reads the
sorted partitions in turn, but `CollectLimitExec.doExecute` shuffles them into one, which takes them in the order in which they arrive.
**`KeepOrderUnderLimit`** ends such a
sort in one partition. The join's own extension applies the same rule to the LIMITs that lie above one of its joins.

## 6. A nested WITH reads the wrong definition

As the first two queries of a new JVM:

```sql
WITH w AS (SELECT 0) SELECT * FROM w;
WITH x AS (SELECT 1 v), y AS (SELECT 2 v) SELECT (WITH z AS (SELECT * FROM y) SELECT max(v) FROM z), v FROM x;
```

Spark's answer to the second is `(1, 1)`. It should be `(2, 1)`.

Definitions get their ids from one counter for the JVM, and `NormalizeCTEIds` renumbers each query's from 0. In a nested WITH it meets an id
that it has already renumbered, and takes it for an old one. The extension **starts the counter at 2^32**, so that old and new ids never meet.

## 7. A lost map output is made again with other rows

```sql
SELECT count(*), count(DISTINCT id) FROM (
  SELECT /*+ REPARTITION(64, salt) */ * FROM (
    SELECT id, rand() AS salt FROM (SELECT /*+ REPARTITION(12, id) */ id FROM range(200000))));
```

If an executor is lost when some of the 64 reducers have finished, thousands of ids are missing and as many come twice.

`rand()` goes by a row's position in its task, and rows leave a shuffle in no fixed order. A map task that runs again therefore sends its rows to other
reducers. **`SortBeforeRandomValues`** sorts such rows first. It does the same for a sample and for row ids, and breaks the ties of a top-N and of a window
function such as `row_number()`. It acts only below a shuffle into several partitions.

No sort helps a user's function that is not deterministic or takes whole groups or partitions, `aes_encrypt`, a LIMIT that keeps whichever rows come first, or an aggregate that depends on the
order of its rows, as `any_value`, `collect_list` and a sum of doubles do. And none is allowed where it would spoil an order that the plan does not tell, such as an RDD's, a recursion's or a database's.
**`ChecksumUnrepeatableShuffles`** stores the input of the shuffles above those on two executors, and a lost map output is made again from the copy.

It also turns Spark's checksums on for them, in case both copies are lost. If a map output then differs from the one that was lost, Spark runs all its reducers again, and the shuffles above it drop what they have stored.
Spark alone overlooks that difference if an earlier job wrote the output, as under adaptive execution.
If some have already given their results, the query fails with `WORKERS_LOST`, and a night runs it again. The join's own extension applies both rules above its joins.
A map output that differs also fails every job on that plan once `toLocalIterator`, `take` or a `randomSplit` has read a part of its rows; make the query anew. So it does while a cached RDD above that shuffle holds rows; unpersist that RDD.

## 8. Two listings of one folder are taken for one

```sql
SELECT count(*) FROM earlier UNION ALL SELECT count(*) FROM later;
```

The two views read one folder, which had 10 rows when the first was made and 20 when the second was. Spark's answer is 10 and 10.

Spark compares listings by their paths alone, and so reuses the first one's exchange or subquery for the second. If a query has listings of one folder that found
different files, **`KeepListingsApart`** gives each a filter of its own, which is always true.

## 9. IN (subquery) is false where it should be NULL

```sql
SELECT id, id IN (SELECT nullif(id, 1) FROM range(2)) FROM range(2);
```

Spark gives `false` for 1. The answer is NULL, since the list has a NULL and no 1. A `NOT IN` in an outer join's condition goes wrong in the same way.

Spark computes an IN by a join that tells only whether it is true. **`KeepNullOfInSubquery`** adds a test for NULL wherever the difference can
show, and leaves WHERE, HAVING and WHEN conditions alone. The test reads the list once more, or twice more if it is correlated or has several columns.

In `SELECT count(*), 3 IN (SELECT ...)` over no rows, Spark takes the IN from the first row, and so gives NULL. **`LiftInAboveAggregate`** computes it after the aggregate.

## 10. A ROLLUP's total is missing, or is sorted by the wrong value

```sql
SELECT id, count(*) FROM range(0) GROUP BY ROLLUP (id);
SELECT id, count(*) FROM range(3) GROUP BY ROLLUP (id) ORDER BY count(DISTINCT id) DESC LIMIT 1;
```

Spark gives no row for the first, and one of the ids for the second. The answers are `(NULL, 0)` and `(NULL, 3)`. CUBE and GROUPING SETS have the same faults.

Spark computes the total as one more group, which exists only if it has a row. **`KeepGrandTotal`** gives it a placeholder row that no aggregate function counts.
Spark cannot call a pandas aggregate function on no rows, so such a total fails with a message that says so, also without a `GROUP BY`, where Spark gives no row,
and in a correlated subquery, where it gives NULL. If NULL is what you want, group the subquery by its correlated column.

In ORDER BY, Spark takes the argument `id` for the result's column, which is NULL in a total. **`AggregateOriginalKeys`** makes it the input's column.

## 11. PIVOT misses rows, and counts an empty cell as NULL

```sql
SELECT * FROM (SELECT 'WIRE' COLLATE UTF8_LCASE AS channel) PIVOT (count(*) FOR channel IN ('wire', 'card'));
```

Spark gives `(NULL, NULL)`. The answer is `(1, 0)`.

For numeric aggregates Spark finds a row's cell by Java's equality, which is wrong for collated text, binary values and NaN, and it leaves an empty cell NULL.
For other aggregates `any_value` can pick a NULL that stands for another cell's row. **`MendPivotCells`** compares as SQL does, and gives an empty cell its aggregate's value over
no rows, or NULL if that would be an error such as 0 / 0. This also holds for a DataFrame's `pivot(...).count()`.

## 12. A function reads beyond a string that ends within a character

```sql
SELECT hex(left(CAST(X'61F0' AS STRING), 2));
```

Spark gives `61F0` and the three bytes that follow it in memory. Only text that is not valid UTF-8 can end like this.
**`CutCharacters`** keeps `substring`, `left`, `right`, `lpad`, `rpad` and `overlay` within the string. `ascii` and `levenshtein` read the cut character as U+FFFD.

## 13. A correlated subquery over or in a union fails

```sql
SELECT (SELECT max(b.id) FROM range(5) b WHERE b.id = u.id) FROM (SELECT id FROM range(3) UNION ALL SELECT id FROM range(2)) u;
```

Spark fails with "key not found", since it copies the SELECT list into each branch and looks for the subquery's own columns there. **`KeepSubqueryAboveUnion`** keeps such a list above the union.

It can fail in the same way on such a list within a branch, also of an `INTERSECT ALL` or `EXCEPT ALL`, as it works out what holds for all the branches. **`HideSubqueryFromUnion`** hides that branch's constraints.

## 14. A NULL index reads an array's last element

```sql
SELECT element_at(array('low', 'high'), int(nullif(id, 0))) FROM range(1);
```

Spark gives `high`, and fails on `array(...)[index]`. The answer is NULL.

If an array holds no NULL, Spark declares its element never NULL, whatever the index, and generated code then reads a NULL index as -1.
**`NullableElements`** gives the array a type that allows NULL before any other type is derived from it.

## 15. A `session_window` is taken for an ordinary key

```sql
SELECT count(*) FROM (SELECT timestamp_seconds(id * 240) AS ts FROM range(5))
GROUP BY session_window(ts, '10 minutes') HAVING session_window.end - session_window.start > INTERVAL 15 MINUTE;
```

Spark gives no row. The answer is 5.

Spark gives each row a span of its own, and merges the spans only as the aggregate runs. Yet it moves filters and joins on the session below that aggregate,
and merges finished sessions again in a later `GROUP BY` or `DISTINCT`. **`MergeSessionsFirst`** finds each row's whole session with window functions,
so that the session really is an ordinary key. Streaming queries are left alone.

A `GROUP BY` or `DISTINCT` sees whole sessions however it reads them: as a key, by their `start` and `end`, or in an aggregate such as `count(DISTINCT ...)`.
Rows can share a session if their other keys are equal. The column of a `PIVOT` is no key. `INTERSECT` and `EXCEPT` take the `DISTINCT` of each side, unless they have `ALL`.
Outside a grouping, `session_window` is the row's own span, and a window's `PARTITION BY` over that is refused.
A key or a distinct aggregate over a column that an inner query computed from that span is refused. So are `ROLLUP (w.start)` and a key that mixes
the session with other columns, such as `struct(src, w)`. Group by the `session_window` itself first.

## 16. A frame of months, days or fractions has the wrong rows

```sql
SELECT ts, sum(n) OVER (ORDER BY ts RANGE BETWEEN INTERVAL 1 MONTH PRECEDING AND CURRENT ROW)
FROM VALUES (TIMESTAMP '2026-04-30 12:00', 1), (TIMESTAMP '2026-05-30 18:00', 10), (TIMESTAMP '2026-05-31 09:00', 100) AS t(ts, n);
```

Spark gives 110 for the last row. The answer is 111, since a month before it is 09:00 on 30 April.

Spark moves a frame's ends only forwards, but a later row can have an earlier bound: at the end of a month, after a leap day, and where the clocks change.
**`RestartRangeFrames`** begins the frame again at such a row, also for a pandas function. The [vector window](../../docs/internals/operators.md) moves its ends back.
A frame thus has the rows that a join on `b.ts BETWEEN a.ts - INTERVAL 1 MONTH AND a.ts` finds.

Spark also casts an offset to the key's type, so a frame over integers that ends at `0.5 PRECEDING` includes the current row.
**`RoundRangeOffsetsInwards`** rounds each offset towards the inside of the frame, for integer, decimal and interval keys.
**`MatchRangeOffsetsToKey`** adds an offset to a FLOAT key in double precision, unless all the offsets are written as FLOATs. The offset is read as the nearest FLOAT, so a stored 1.1 lies within 1.1 of 0.
It refuses an INTERVAL offset over a numeric key, and a number other than 0 over an interval key with several units, such as `DAY TO SECOND`. Spark would guess the unit.

## 17. A filter takes rows out of a group whose keys are equal but differ

```sql
SELECT n FROM (SELECT name, count(*) OVER (PARTITION BY name) AS n FROM VALUES 'a' COLLATE UTF8_LCASE, 'A' COLLATE UTF8_LCASE AS t(name))
WHERE ascii(name) = 97;
```

Spark gives 1. The answer is 2.

Spark moves any condition on the keys below a window or a `GROUP BY`, and drops a `DISTINCT` below another. **`KeepEqualKeysTogether`** prevents both for
collated keys, and for floating keys in a query that can tell 0.0 from -0.0. Any one of a group's spellings may still stand for it.

Spark also computes a correlated subquery once for all outer values that are equal. **`KeepOuterSpellingsApart`** hands it such a value as plain text, also within an array, struct or map.

## 18. A filter on a local time loses rows where the clocks change

```sql
SET TIME ZONE 'Europe/Berlin';
SELECT count(*) FROM range(2) WHERE CAST(timestamp_seconds(1792888200 + id * 3600) AS TIMESTAMP_NTZ) = TIMESTAMP_NTZ '2026-10-25 02:30';
```

Spark gives 1. The answer is 2, since that hour comes twice.

Spark casts the constant instead of the column. **`KeepCastsOfTimes`** prevents that in a zone where the cast does not keep the order of all times.
Such a filter then skips no files, so compare a column with a constant of its own type where you can.

## 19. A long decimal matches its neighbours

```sql
SELECT 12345678901234567890 = '12345678901234567891', CAST(1 AS DECIMAL(38, 0)) = 1.4;
```

Spark gives `true` twice. It makes doubles of a decimal and a text, and drops places where the common type of two decimals would pass 38 digits.
With **`ExactCoercion`**, a cast that Spark adds to compare or combine values is exact, or the query fails. That holds with ANSI mode on or off. A cast that you write still rounds.

| Where | What happens | If it fails |
|---|---|---|
| Decimals meet in a comparison, join, set operation, array, `VALUES` or a choice such as `coalesce` | Their common type has all their places. A DECIMAL(38, 2) and a DECIMAL(9, 4) give a DECIMAL(38, 4) | A value needs more whole digits than remain (`NUMERIC_VALUE_OUT_OF_RANGE`). Round the operand with more places. A comparison with a constant within the column's range never fails |
| A text is compared with a decimal or an integer, also by `IN` | They are compared as numbers, with all their digits | In ANSI mode, the text is no number, or has a fraction and meets an integer |
| A text is chosen against a long decimal, or united with one | A numeral in quotes becomes a decimal in a choice or an array, and otherwise the result is a DOUBLE. Without ANSI mode it is always a text, and is ordered as one | A DOUBLE would change a value (`BAD_SQL`). Cast the text |
| A text goes into arithmetic, as in `text + 1.5` or `sum(text)` | Spark computes in doubles, except beside an integer in ANSI mode | A DOUBLE would change an operand of over 15 whole digits (`BAD_SQL`). Cast the text |
| A text is compared or combined with a date or a timestamp, is subtracted from one, or goes into `convert_timezone` | It takes that type. `day <= '2026-03-31 23:59:59'` is accepted, since the time makes no difference | It would lose a time of day, an offset or nanoseconds (`BAD_SQL`). Cast it to the type that you mean |
| A map's subscript has another type than the keys | A subscript that the keys' type would change finds nothing | |
| A function counts units of time, as in `timestampadd(HOUR, 1.5, ts)` | The count is an integer | It has a fraction (`BAD_SQL`). Round it, or write `ts + INTERVAL 1 HOUR * 1.5` |
| A `PIVOT`'s value, or the default of `lag` or `lead` | It takes its column's type | That would change it (`BAD_SQL`) |
| `INSERT`, `UPDATE`, `MERGE` or `SET VAR` assigns a value, or a SQL function gets an argument | It takes its target's type. Only a FLOAT or DOUBLE rounds | It would lose a place or a time of day, or a NaN would become NULL (`BAD_SQL`). Write `SET amount = round(amount * 1.015, 2)` |

A FLOAT or a DOUBLE is an approximation, so a number or a text that meets one becomes floating too. Only a `VALUES` list fails if that would change a number.
A `DECLARE` rounds its default, and a SQL function its result, to the type written there, as a cast does. Other functions take what they need of an argument: `year` takes its date, and `substr` a whole length.
A recursive `WITH` keeps the types of its first part, and is refused if a step has more places. Cast the step.

Spark also rounds the result of arithmetic to as few as six places where its type would pass 38 digits. With **`KeepPlacesOfOperands`**, a sum, difference or product of up to 22 places is exact.
A longer product keeps the places of its finer operand, and a quotient those of its dividend, again up to 22. So `y * 2 >= y` and `y / 1 = y` hold for a tiny DECIMAL(38, 18).
At least 16 whole digits remain, and 12 in an average of such results. A result that needs more fails, also without ANSI mode. Round the operand with the most places.
Quotients and averages are rounded, as they must be.

## 20. A write that is run again doubles or loses rows

All of a path's `df.write` jobs share the folder `_temporary/0`. So an append also publishes the finished tasks of one whose driver died, and a write that is being cancelled deletes those of the next.
Spark also deletes what it overwrites before the first task, and publishes file by file, so a crash leaves a part that reads as the whole.

**`StagedWrites`** publishes exactly the files that a write's tasks reported, and all of them or none. [Writing files](../../docs/reference/writing-files.md) describes it.
**`ReplaceTableLast`** keeps the table that `saveAsTable` overwrites until the new one is whole.

## 21. A nested loop sees two choices of one input

An outer join without an equality computes its larger input once for the pairs, and again for the rows that have no partner. If that input makes a choice, as with `LIMIT`, `row_number()` through ties, `any_value` or `rand()`,
the other input's rows are lost or come twice. A Cartesian product likewise computes its inputs many times. **`ShuffleBeforeRereadingChoice`** sends such an input through a shuffle, which [the seventh fix](#7-a-lost-map-output-is-made-again-with-other-rows) guards.

## 22. A filter on files skips NaN and -0.0

```sql
SELECT * FROM lake.db.transfers WHERE fee = 0 OR fee > 100;
```

In SQL -0.0 equals 0, and NaN is greater than any number. The readers of Parquet and Iceberg, and Spark's cache, compare otherwise, and skip files and batches that hold such values.
**`KeepFloatingFiltersFromReaders`** gives readers of files and the cache no condition on a `FLOAT` or `DOUBLE` column, so such a condition skips no files.
That includes the condition of a `DELETE`, `UPDATE` or `MERGE`, by which Iceberg would choose files, or delete them whole.

## 23. A correlated FULL JOIN loses its unmatched rows

```sql
SELECT count(*) FROM range(1, 4) t, LATERAL (SELECT a.id FROM range(2) a FULL JOIN range(2) b ON a.id = b.id AND a.id = t.id) l;
```

Spark gives 1. The answer is 11. It gives each side of the join a copy of the outer row, and then wants both to equal that row, which a side that is all NULL does not.
**`SplitCorrelatedFullJoin`** makes such a join a left join and the right side's unmatched rows.
**`WriteOutCorrelatedOperands`** keeps the rows of any outer join whose condition has [a BETWEEN or a `nullif` over the outer row](correlated-between-loses-rows.md).

## Valid queries on which Spark fails

| Query | Fixed by |
|---|---|
| `listagg` in a PIVOT, or with `WITHIN GROUP` beside several DISTINCT aggregates | `PlainListAgg` |
| `sum(1 / n) FILTER (WHERE n <> 0)` beside DISTINCT aggregates, or beside another use of `1 / n`. The filter may have a subquery | `GuardFilteredArguments` |
| A `WITH` with `rand()` that is read twice, and itself reads such a `WITH` twice | `KeepNestedReadersPruned` |
| Two readings of a DataFrame or a stored view that twice reads a `WITH` with `rand()` | `NumberCopiedWithsApart` |
| A subquery's condition that reads the outer row and has a subquery of its own | `SimplifyCorrelations` |
| A subquery's ON clause that equates a column with an expression of the outer row | `SimplifyCorrelations` |
| An EXISTS over a correlated derived table | `SimplifyCorrelations` |
| A subquery beside a correlated total, as in `(SELECT sum(x) / (SELECT sum(x) FROM t) FROM t WHERE k = o.k)` | `SkippedSubquery` |
| `o.id <=> (SELECT count(*) FROM t)` in an ON clause or in a correlated subquery | `KeepTotalsOutOfJoinKeys` |
| An EXISTS whose correlation is simplified away, as in `b.id = a.id OR true` | `GiveExistsACondition` |
| `corr` over rows in which one side is constant. The answer is NULL | `GuardedMoments` |
| `listagg(DISTINCT n) WITHIN GROUP (ORDER BY n)` of integers, decimals, booleans, dates or `TIMESTAMP_NTZ` | `PlainListAgg` |
| `BETWEEN` or `nullif` of a collated column and a literal | `CollatedOperand` |

## Optimisations that are turned off

**`SafeSettings`** turns these off when a gateway starts, or as a session of your own Spark analyses a query. They stay off if `spark.hypercube.fixes` becomes false later.
A value that you have set yourself stays, and the rules are added to your own `spark.sql.optimizer.excludedRules` and `spark.sql.adaptive.optimizer.excludedRules`.

| Rule or setting | What goes wrong with it |
|---|---|
| `OptimizeJoinCondition` | A join on `NOT (x = y OR x IS NULL AND y IS NULL)` keeps pairs with one NULL. `NullSafeJoinKeys` still makes a key of that condition where it is not negated |
| `PushProjectionThroughLimitAndOffset` | A top-N loses its sort below a correlated subquery in `BETWEEN` or `nullif` |
| `spark.sql.optimizer.replaceExceptWithFilter` | `EXCEPT` filters by a computed column that has the name of a stored one |
| `spark.sql.optimizer.runtime.bloomFilter.enabled` | A join over a table of 10 GB or more loses the matches of a collated key |
| `spark.sql.unionOutputPartitioning` | A query with `INTERSECT ALL` twice over one window [loses a row](../checks/fuzzing.md#new-seeds-against-that-baseline) |
| `spark.sql.optimizer.enableJsonExpressionOptimization` | `from_json(...)._corrupt_record` is NULL for a corrupt record, and `FAILFAST` does not fail. With it off, `from_json` parses every field of the schema that you give it, so give only the fields that you need |
| Dropping places from a common type, which `spark.sql.legacy.decimal.retainFractionDigitsOnTruncate=true` turns off | [A wide decimal matches its neighbours](#19-a-long-decimal-matches-its-neighbours) |
| `spark.sql.parser.eagerEvalOfUnresolvedInlineTable` | The parser computes an `OVERLAY` in a `VALUES` list before it can be mended |
| `spark.sql.legacy.nullInEmptyListBehavior`, which Spark turns on without ANSI mode | `NULL IN` an empty list is sometimes NULL, and should be false |
| `EliminateLimits` and `OptimizeOneRowPlan`, in adaptive execution only | A LIMIT, sort or DISTINCT is dropped because of an estimate that is too low |

## Wrong answers that Spark 4.3 no longer gives

`FixedInLaterSparksTest` has a query for each. [The journal](fixed-in-later-sparks.md) lists all that were tried.

| Spark 4.1.4 | With the extension | Fixed by |
|---|---|---|
| `NATURAL JOIN` does not match `ID` with `id`, and may pair every row with every other | It matches them, unless `spark.sql.caseSensitive` is true | `MatchNaturalJoinColumns` |
| Under a collation, `a = b AND ascii(a) = 97` loses the row `('a', 'A')`. Likewise `a = b AND string(a) = '0.0'` loses `(0.0, -0.0)` | The row stays | `HideMisleadingEqualities` |
| A cached DataFrame is taken for empty after an empty partition has been filled twice | Its rows are read | `HideRowCountOfCache` |
| A window over 2^32 rows or more in one partition drops most of them | It fails, and says so | `LimitWindowPartitions` |
| A scalar subquery over a CSV, JSON or XML file loses the records that are malformed only in another subquery's columns | Each subquery reads the file by itself | `KeepTextSubqueriesApart` |
| `-0.0 NOT IN (SELECT 0.0)` holds for doubles | It does not | `NormaliseKeysOfNotIn` |
| Two lambdas that differ only in which variable of an enclosing lambda they read give the same value | Each gives its own | `KeepCapturedVariablesApart` |
| `aggregate` and `reduce` turn a NULL inside their result into 0 | It stays NULL | `NullableAccumulator` |
| `count(DISTINCT m)` counts a map once for each order of its entries; `collect_set` keeps several NaNs; it and `mode` tell 0.0 from -0.0 | Equal values count once | `MendAggregates` |
| `approx_top_k` gives sort keys for text with an ICU collation, such as `UNICODE_CI` | It is refused. Use `UTF8_LCASE` or `UTF8_BINARY` | `MendAggregates` |
| `array_join` gives NULL for every row if only its third argument can be NULL | It joins the array | `MendScalarFunctions` |
| `array(a, b)[5]` is 0; `ceil` and `floor` give the nearest BIGINT for a double beyond that range, and 0 for NaN | They fail in ANSI mode | `MendScalarFunctions` |
| `timestamp_seconds` gives the nearest timestamp for a double beyond their range | It fails | `MendScalarFunctions` |
| `slice` and `overlay` overflow at positions near 2^31, and `element_at` and `array_insert` crash the JVM at -2^31 | Such a position is beyond the end | `MendScalarFunctions` |
| `parse_json` reads half of a surrogate pair as `?` | The JSON is malformed | `MendScalarFunctions` |
| `asinh(-1e9)` is `-Infinity`; `mask` leaves letters beyond Unicode's basic plane unmasked | They give the right value | `MendScalarFunctions` |
| Variances, covariances and `corr` are NaN for values beyond about 1e154, even if all are equal | They overflow only if the squares of the values' differences do | `GuardedMoments` |
| `reverse` reads a BINARY as text, and gives text | It gives the bytes in reverse order | `ReversedBytes` |
| `-x` and `abs(x)` round a decimal to 34 digits. `CAST(9.999999999999999999 AS INT)` is 10, and a decimal with over 18 places may be cast to NULL | Every digit counts | `MendScalarFunctions` |

`MendValuesLists` applies the fixes of scalar functions inside a `VALUES` list too. `levenshtein` with a NULL threshold is NULL, also where all its arguments are constants.

`percentile` interpolates in floating point, and may differ from Spark 4.3's in its last binary digit.
