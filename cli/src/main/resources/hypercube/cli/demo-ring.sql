SELECT t1.src AS a, t2.src AS b, t3.src AS c, t1.amount AS sent, t3.amount AS came_back
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.ts > t1.ts
JOIN transfers t3 ON t3.src = t2.dst AND t3.ts > t2.ts AND t3.dst = t1.src
WHERE t2.amount BETWEEN t1.amount * 0.9 AND t1.amount
  AND t3.amount BETWEEN t2.amount * 0.9 AND t2.amount
ORDER BY sent DESC
