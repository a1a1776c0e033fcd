# The input that was said to stay was gathered into one task

**Found by.** The audit of `167f65e`.

**How it showed.** A night's join of the transfers with two small tables was told that the transfers stay where they are, and moved 15 times its estimate.

**Cause.** A block over survivors was planned as broadcast joins without regard to how its largest input was read. Survivors that are few enough are gathered.

**Fix.** Joins in place over survivors are withdrawn. A block whose largest input stays is not reduced, and runs as it does outside a night. Under another join, which may
thin it greatly, it is reduced like any block, and its estimate counts all its survivors.

**Test.** `ChangingExecutorsTest.anInputThatIsSaidToStayDoesNotMove`.

**Cost.** A `GROUP BY` over a large table and a small lookup reads the table, and has neither a quorum nor its groups in place. [The withdrawals together](../measurements/withdrawals.md) have the figures.
