-- An anti join beside a ring. It is left to Spark, and the ring is not.
SELECT t1.batch, count(*) AS rings, sum(t1.amount) AS sent
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
WHERE NOT EXISTS (SELECT 1 FROM watchlist w WHERE w.account = t1.dst)
GROUP BY t1.batch
