-- A ring that EXISTS closes.
SELECT t1.batch, count(*) AS paths, sum(t2.amount) AS sent
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second
WHERE t1.amount >= 900 AND EXISTS (SELECT 1 FROM transfers t3 WHERE t3.src = t2.dst AND t3.dst = t1.src)
GROUP BY t1.batch
