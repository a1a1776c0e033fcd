# An UPDATE stored one subquery's value for another's

**Found by.** An independent tester.

**How it showed.** `SET a = (SELECT sum(x + y + z) ...), b = (SELECT sum(x + z + y) ...)` over doubles stored 0 and 0, where a SELECT gives 0 and 1.

**Cause.** `StoredSubqueries` had a comparison of its own, which knew written casts but not the order of terms. `PlanEquivalence` knew the reverse, and about 60 other lines asked Spark's canonical form, which knows neither.

**Fix.** `PlanEquivalence` is the one definition, and `ImportsTest` allows Spark's comparisons elsewhere only on attributes, or where an operator gives Spark its own canonical form.

Reading it again, we found more that it overlooked: the order of terms that are fields of one struct, outer columns or a lambda's variables, and everything within the subquery of an expression. It knows those now.
It takes `a < b` for `b > a`, and `x = 1` for `1 = x`, since the rules that came to it from Spark's comparison relied on that.

Two kinds of comparison stay Spark's, because they must agree with Spark. One is whether a column of a GROUP BY is one of its keys, which `PlanEquivalence.isKeyOf` asks.
The other is whether a physical operator's order or partitioning satisfies the next one's. By then `KeepFloatingPointOrder` has marked the sums.
`PlanDigest` also stays apart: it must be the same on every gateway, and so holds no objects. It hashes every field in order, and asks the same `WrittenCast`.

**Test.** `PlanEquivalenceTest`, `TextParametersTest` and `ImportsTest`.

**Cost.** `a * b` and `b * a` are now two columns in a vector operator, and two keys for the planner.
