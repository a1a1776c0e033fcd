# Joins as vector operators

Spark's joins test every pair of rows that share a key, so a lookup in ranges or a window of time is quadratic in a heavy key's rows.
`core/vector/join` joins by hash, and narrows each key's rows by binary search. The choices below were reasoned. **None has been timed.**

**A bound is only a hint.** The whole condition is still tested on the pairs that are left. A bound's expression may fail on a row that the
condition would never reach, and such a batch is simply not narrowed.

**Search running extremes, not values.** Sorting by the bounded value serves one column, and a range has two ends. Instead a key's rows are ordered by
one plain column, and each bound keeps its running greatest or least value. That is right in any order, and tight when the value rises with the column.
For 3,000 lookups in 3,000 ranges with no key, 3,000 pairs are tested of 9 million. One long early range spoils the search for all later rows, which an
interval tree would not.

**The order does not depend on spilling,** since a lost task must give the same rows again. A spilled join numbers its rows and merges its parts'
results by those numbers. The price is that its whole result is written to disk once. A part that holds over 90% of its parent's build rows is not
split again, but joined a tableful at a time.

`HashJoinTest` compares all eight kinds with a nested loop, in memory and with no memory.
