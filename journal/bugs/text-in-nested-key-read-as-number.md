# `result_changes` compared text in a nested key as a number

**Found by.** An independent tester.

**How it showed.** When accounts became text, the ring through '007' was `continuing` after the one through 7, and 'A17' failed the query.

**Cause.** `ResultComparison.commonType` kept text as text only at the top level.

**Fix.** It goes through arrays, structs and maps. Two related keys are now compared by their digits: decimals that no one type holds, which overflowed, and a whole number that a `DOUBLE` beside it would round.

**Test.** Six cases of `ResultsTest.comparesAnyResults`.

**Cost.** None.
