-- A chain that ends on the last day, and loses little money on the way. The outer join's columns are in the result.
SELECT t1.batch, n.region, count(*) AS hits, sum(t3.amount) AS arrived
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.amount BETWEEN t1.amount * 0.9 AND t1.amount
JOIN transfers t3 ON t3.src = t2.dst AND t3.second > t2.second AND t3.amount BETWEEN t2.amount * 0.9 AND t2.amount
LEFT JOIN accounts n ON n.account = t3.dst AND n.region < 'region-5'
WHERE t3.second >= 7689600 + :n * 3600
GROUP BY t1.batch, n.region
