# The journal

Why things are as they are. Each entry is true of the commit that it names, and is not kept up to date: the [manual](../docs/README.md) describes today's product.

| Folder | Holds |
|---|---|
| [decisions](decisions/README.md) | Each key design decision: the problem, the options with their numbers, and the choice. Superseded ones are marked |
| [measurements](measurements/README.md) | Where time, memory and rows went, and the runs on real clusters |
| [checks](checks/README.md) | How the promises were tested, and what each check found |
| [bugs](bugs/README.md) | Each bug: how it showed, its cause, and its fix |

## Ten to read first

1. [Standing on Spark](decisions/standing-on-spark.md): what we build, and what we borrow.
2. [The search for shares](decisions/share-search.md): how a grid is chosen.
3. [Skew](decisions/skew.md): what happens to a heavy key.
4. [The tile shuffle](decisions/tile-shuffle.md): why the estimate is exact.
5. [What one lost machine may cost](decisions/one-lost-machine.md): recovery within the estimate.
6. [Reduce, then join](decisions/reduce-then-join.md): why a night lays its tables out.
7. [Layered SQL](decisions/layered-sql.md): how a whole plan is reduced.
8. [Load versions](decisions/load-versions.md): why an acknowledged load survives.
9. [The ladder of real clusters](measurements/the-ladder.md): what broke at each size.
10. [Checking the promises from outside](checks/faults.md): the fault harness.
