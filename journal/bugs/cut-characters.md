# Functions read beyond a cut character

**Problem.** Fuzzing the string kernels showed that Spark's `substring` steps by the width that a lead byte announces, and so copies up to three bytes from beyond a string that ends within a character.

**The whole kind.** We called every string, predicate, collection, hash and URL function of Spark's with up to three arguments, on cut strings that were followed in memory by two different fillers.
`substring`, `left`, `right`, `lpad`, `rpad`, `overlay`, `ascii` and `levenshtein` gave different results. We had known only four of those. Collated strings were not tried.

| Option | Verdict |
|---|---|
| Make every argument valid first | `substring(s, 1)` would no longer equal `s`. Used for `ascii` and `levenshtein`, which return no text |
| A subclass of Spark's `Substring`, so that all rules still match it | Spark keeps the old node when a rule returns an equal one, and a subclass of a case class is equal |
| An expression of our own, which looks at the last three bytes and otherwise calls Spark's code | Chosen. A data source can no longer be handed a `substring` while the fixes are on |

**Test.** `CutCharacterTest`.
