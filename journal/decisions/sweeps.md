# A sweep is one lateral join

**The problem.** A back-test of 1,500 combinations needed 1,500 generated files and 214 s. Written by hand as one query over a table of parameters it took 22 s.

| Option | |
|---|---|
| A `UNION ALL` of one copy for each row | Exact, but shares nothing and plans 1,500 queries. It is kept for parameters that must be constants, with one copy for each distinct value of those |
| Analyse each row's query, and merge the plans where their constants differ | Not built. It needs 1,500 analyses, and a decimal's type depends on its value, so the plans differ in more than constants |
| Paste each parameter as a column of a table, join the query to it laterally, and let Spark decorrelate | Chosen. Which parameters can be columns is found by trying the analysis |

Spark's decorrelation restores the row of a total over no rows only in simple shapes, as we read its source. So a parameter below such a total is pasted, unless the total is the query's last step. `SweepTest` compares 26 shapes with a run for each row.

**The loosest value.** A comparison with a column of parameters filters no scan. So each gets a twin with the parameter's least or greatest value, where the expression is known to rise or fall with it.

**Measured** on 12 million transfers: two hops with a threshold, a window and a `HAVING`, over 15 × 10 × 10 values. Each is one run in a cold process, side by side on 8 cores of a computer with a load of 230.

| | Transfers that reach the join | Time |
|---|---|---|
| The sweep | 516,979 | 65 s, and 58 CPU s, for 1,418,918 rows, as many as DuckDB counts |
| By hand, with a `CROSS JOIN` of the parameters | 12,000,000 | Stopped at 75 s, unfinished, after 63 CPU s |

A writer who adds the loosest values by hand gets the same scans, and that was not timed. The sweep's estimate is a loose bound, 6 × 10^11 rows for 1.8 million, since its second join reads computed rows.

**Against a writer who does add them,** `bench/run graph --transfers 12e6 --only sweep` gave 65 s for the sweep and 108 s by hand, and DuckDB's answer for both. That is one run each, on 4 cores under a load of 190.
With lower thresholds and the window written with `unix_timestamp`, the sweep took 30 s, and the query by hand, whose window had no loosest value, was stopped after 350 s.
The sweep joins only the 150 distinct pairs of the parameters that its join reads.
