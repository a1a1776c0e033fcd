-- Five atoms over two tables that each load changes together.
SELECT a.region AS origin, b.region AS via, count(*) AS rings, sum(t1.amount) AS moved, max(a.batch) AS newest
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
JOIN accounts a ON a.account = t1.src
JOIN accounts b ON b.account = t2.src
GROUP BY a.region, b.region
