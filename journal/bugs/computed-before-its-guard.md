# A column between two joins was computed before the subquery that guards it

**Found by.** The audit of `167f65e`.

**How it showed.** `1000 / (b.amount - a.amount)` raised a division by zero on pairs that an `IN` subquery below it excludes. Spark answered.

**Cause.** A cell cannot test a subquery, so that is done after the round. The block's computed columns were all computed first, and the conditions
were then tested as one conjunction, of which Spark tests the parts without a subquery first.

**Fix.** `RecogniseMultiJoins.testedInTurn` tests the conditions one by one in their written order, and computes each column just before its first use.
A barrier keeps Spark from pushing a later condition below the semi-join or the Python function of an earlier one.

**Test.** `ExcludedRowsTest.aColumnIsComputedOnlyForRowsThatPassTheSubqueryBelowIt`, alone and in a batch.

**Cost.** None that was measured.
