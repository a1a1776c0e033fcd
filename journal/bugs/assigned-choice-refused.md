# `UPDATE ... SET m = coalesce(m, r)` was refused

**Found by.** An independent tester.

**How it showed.** With `m` a DECIMAL(38, 2) and `r` a decimal with more places, the statement failed with "would be rounded to". `SET m = r` worked, and rounded the same value.

**Cause.** [The check of a choice](common-type-drops-digits.md) is dropped below a cast to the choice's own places. Here the choice already has the column's type, so Spark adds no cast.

**Fix.** `RoundAssignedChoices` adds that cast, in `UPDATE` and `MERGE`. The query of an `INSERT` is still checked, as it is when it runs alone.

**Test.** `TextParametersTest.aChoiceIsRoundedToTheColumnThatItIsAssignedTo`.

**Cost.** None measured.
