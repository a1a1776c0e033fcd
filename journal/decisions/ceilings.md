# What a reduced query promises before its first pass

A reduced query knows its exact estimate only after its passes, and the passes are communication too. So it first reports ceilings on
its surviving rows, its passes and its bytes of filters, and these must hold for any data.

| Option | Why, or why not |
|---|---|
| Scale a sample's selectivity | Close for most queries, but no bound: the rows that pass may be just those that the sample missed |
| Give the reducer a budget of bytes, and stop it there | A tight ceiling, but a query that meets it gives the cube more rows. Not tried |
| **Bound the worst case from the plan and the tables' sizes** | True for any data, and changes no reduction. It is very loose |

How loose: for 12 varied queries over 300,000 transfers, 0 to 18,736 rows survived, in 5 to 33 passes with 67 to 364,955 bytes of filters.
The ceilings of a ring of four were 1.2 million rows, 108 passes and 2.1 GB. Nearly all of that allows for a 64-bit cycle mask on every
row in every pass. The ceilings show that the cost is linear in the tables and independent of the number of paths. They are no forecast.

The ceiling on passes was at first only a rule of thumb. The planner looked at it between revisions, and left 12 passes for whatever was
under way; nothing showed that 12 were enough. It now stops one pass short of the ceiling, and uses that pass to leave every atom's
survivors known. `ReductionCeilingsTest` feeds it counts that never settle.

That work also found that the pass which receives a covering query's last transfer was never run, since the planner had forgotten
the last pass by the time it asked. No answer depended on it: a member then started from more rows than it needed to.
