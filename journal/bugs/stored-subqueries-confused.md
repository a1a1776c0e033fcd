# A change to a table took one subquery's rows for another's

**Found by.** Reading the code. A developer then reproduced it.

**How it showed.** A `DELETE` had two subqueries, whose frames ended at `0.6 FOLLOWING` and at `CAST(0.6 AS DECIMAL(9)) FOLLOWING`. It spared a row that the same `SELECT` matched.
Likewise, a union that should have been refused was answered with the rounded rows of one that had a written cast.

**Cause.** `StoredSubqueries` knows the copies of a subquery by Spark's canonical form, in which a written cast equals an implicit one.

**Fix.** Its key also says which of the casts are implicit. Spark's copies of a subquery keep those marks, and so still share their rows.

**Test.** `subqueriesThatDifferInAWrittenCastAreStoredApart` and `soAreUnionsThatDo`, in `TextParametersTest`.

**Cost.** None measured.
