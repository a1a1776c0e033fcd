# `since` invented a total of outside rows

**Found by.** An independent tester.

**How it showed.** `SELECT src FROM p UNION ALL SELECT max(id) FROM range(9)` gave a NULL as new.

**Cause.** `NewAnswer` emptied the input of an aggregate without versions, and an aggregate of nothing still gives a row.

**Fix.** The whole branch gives no row.

**Test.** `SinceTest.answersOverTheNewTuples`. One case there expected the invented count of 0.

**Cost.** A total of outside rows must be added outside `since(TABLE(...), V)`.
