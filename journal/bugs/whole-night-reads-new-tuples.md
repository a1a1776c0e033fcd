# A whole night took another night's new tuples for the whole result

**Found by.** An independent tester.

**How it showed.** Monday's `q` had row 1, and a night with `--since` at noon had row 2. Tuesday's whole night read `results('q')`, got row 2 alone, and was complete.

**Cause.** For a query that is not in the night, `ResultLookup` takes the latest result that is no back-test, also if it has only new tuples. A reader under `--since` of another version had the same fault:
it took noon's rows for all the old ones, or for all the new ones.

| Option | |
|---|---|
| Pass over such a result, as over a sweep | A night that follows up noon's rows would silently get Monday's, and the whole reader would lack row 2 |
| Unite the results | Wrong for aggregates, and after a `DELETE` |
| **Refuse, and name the night** | A night that follows up those rows must now say so |

**Fix.** A `ResultMark` has the version of the `since` that reads it. After analysis, `ResultBinding.requireWantedRows` refuses a night's query that reads another night's new tuples, unless it names that night or has the same version.

**Test.** `ResultsTest.aWholeNightDoesNotTakeTheNewTuplesForAllRows`. One reader in `aResultOfNewTuplesDoesNotShowThatARowIsAbsent` relied on the fault, and now names its night.

**Cost.** The refusal. A query outside a night, and a reader of its own night's result, still get the result as it is.
