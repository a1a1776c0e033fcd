-- Five-hop rings in time order, of all but the smallest payments: a long join over little data, for `crash`.
SELECT t1.src AS a, t2.src AS b, t3.src AS c, t4.src AS d, t5.src AS e, t1.amount - t5.amount AS lost
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.ts > t1.ts
JOIN transfers t3 ON t3.src = t2.dst AND t3.ts > t2.ts
JOIN transfers t4 ON t4.src = t3.dst AND t4.ts > t3.ts
JOIN transfers t5 ON t5.src = t4.dst AND t5.dst = t1.src AND t5.ts > t4.ts
WHERE t1.amount >= 20 AND t2.amount >= 20 AND t3.amount >= 20
  AND t4.amount >= 20 AND t5.amount >= 20
