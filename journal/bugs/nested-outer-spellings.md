# A correlated subquery confused spellings within nested values

**Found by.** An independent tester.

**How it showed.** Outer rows with `'a'` and `'A'` in a collated map, or with 0.0 and -0.0 in a struct or array, got the same result from a subquery that tells them apart.

**Cause.** `KeepOuterSpellingsApart` did not look into maps, and looked for floating numbers only at the top of a type.

**Fix.** It converts both kinds at any depth. For a map it first applies Spark's rule that moves the look-ups to the outer query, since that rule does not see through a cast.

**Test.** `EqualKeysTest`.

**Cost.** Such values are cast to text and back. This was not timed.
