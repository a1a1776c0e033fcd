-- A ring of five on which each hop keeps about the same amount, and the accounts that sent the most into it.
WITH moves AS (SELECT * FROM transfers WHERE src <> dst)
SELECT t1.src, sum(t1.amount) AS sent
FROM moves t1
JOIN moves t2 ON t2.src = t1.dst AND abs(t2.amount - t1.amount) <= 80
JOIN moves t3 ON t3.src = t2.dst AND abs(t3.amount - t2.amount) <= 80
JOIN moves t4 ON t4.src = t3.dst AND abs(t4.amount - t3.amount) <= 80
JOIN moves t5 ON t5.src = t4.dst AND t5.dst = t1.src AND abs(t5.amount - t4.amount) <= 80
WHERE t1.amount >= 990 + :n
GROUP BY t1.src
ORDER BY sent DESC, t1.src
LIMIT 100
