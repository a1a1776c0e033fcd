-- An outer join after a ring. It is left to Spark, and the ring is not.
SELECT w.batch AS list, t1.batch, count(*) AS rings, sum(t1.amount) AS sent
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
LEFT JOIN watchlist w ON w.account = t2.dst
GROUP BY w.batch, t1.batch
