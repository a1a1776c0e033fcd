-- Outer joins alone: each large transfer, the one that may follow it, and that one's payee.
SELECT t1.batch, a.region, count(*) AS paths, count(t2.id) AS followed, sum(t2.amount) AS arrived
FROM transfers t1
LEFT JOIN transfers t2 ON t2.src = t1.dst AND t2.second BETWEEN t1.second AND t1.second + 86400
LEFT JOIN accounts a ON a.account = t2.dst
WHERE t1.amount >= 800
GROUP BY t1.batch, a.region
