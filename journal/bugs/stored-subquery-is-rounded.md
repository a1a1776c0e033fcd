# DELETE and UPDATE compared a stored subquery inexactly

**Found by.** An independent tester. The second case was found while the first was fixed.

**How it showed.** `DELETE ... WHERE d IN (SELECT x ... LIMIT 5)` removed rows that the same `SELECT` did not match. `DELETE ... WHERE y <= (SELECT min(y * 1) ...)` spared a row that it did match.

**Cause.** `StoredSubqueries` runs before `KeepDigitsOfDecimals`. It stored the subquery's values after Spark's cast had rounded them, and hid that they came from arithmetic that rounds.

**Fix.** A projection that only casts stays in the statement. The stored rows carry the plan that they came from, and `DerivedValues` reads that plan.

**Test.** `soDoesAChangeWhoseSubqueryIsStored` and `aDeleteRoundsLikeAQueryBesideAStoredProduct`, in `TextParametersTest`.

**Cost.** None measured.

**Since then.** [One rule for all implicit casts](implicit-casts-lose-digits.md) has replaced this fix.
