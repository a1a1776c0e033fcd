# Counting a chain's paths below other operators

## The problem

On 8 and on 32 machines one securities query ended 45 to 48 s after all others, and moved 3.3 billion rows outside its joins. It is a chain of three trades, of which the report reads only the first.
Paths through busy accounts grow faster than the data, so at full size one such query could outlast the night.

The join can count equal tuples without listing them, but did so only for an aggregate right above it whose sums were of plain columns. This query has a left join, a `CUBE` and a `SUM(CASE ...)` in between.

## Options

| Option | |
|---|---|
| **Put an aggregate that counts right above the block, and weigh the real one by its counts** | Built, as Yan and Larson's eager count. Every other rule sees an ordinary plan |
| Hand the block's partial counts straight to the operators above | Reasoned. It spares an exchange of the groups. But the rules for bounds, retries and witnesses have only ever seen those under an aggregate |
| Do it for every block | Reasoned. Where tuples seldom repeat, the extra aggregate would shuffle them all for nothing |

So it applies only if an input of which nothing is read hangs on one other input, and both read the same table. A ring has no such input, and few tuples.

Averages, floating sums and `try_sum` are left as they were. So are blocks that give a floating or collated column, whose grouping would change values, and those with a computed column that may fail.

## Figures

`EagerCountTest` counts 13 trillion paths through one account, below a left join and a `ROLLUP`. The whole class takes 53 s on two cores.

At scale 24 the query's join is small, and one task does it. Its join phase took 5.3 s before and 2.0 s after, in single runs within a night on an overloaded computer.
**It has not been run again at 768 million rows.** There the exchange above the block should now carry one row for each first hop that is in a path.
