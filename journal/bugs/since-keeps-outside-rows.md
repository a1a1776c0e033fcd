# `since` gave rows from outside the store as new

**Found by.** An independent tester.

**How it showed.** `SELECT src FROM e UNION SELECT dst FROM e UNION VALUES (99)` gave 99 as new, but not if the 99 came first.

**Cause.** Once one branch of a union summed up its tuples, `NewAnswer` kept every branch without versions whole.

**Fix.** Such a branch is answered over its new tuples too, of which it has none.

**Test.** `SinceTest.answersOverTheNewTuples`. One older case there expected the constant row of `count(*) ... UNION ALL SELECT 9`, against the manual, and now expects none.

**Cost.** A constant row beside the totals must be added outside `since(TABLE(...), V)`.
