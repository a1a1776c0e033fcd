-- A key that reads two earlier tables.
SELECT p.region, t.batch, count(*) AS payments, sum(t.amount) AS paid
FROM transfers t
JOIN accounts a ON a.account = t.src
JOIN accounts p ON p.account = coalesce(t.dst, a.account)
WHERE t.amount >= 900
GROUP BY p.region, t.batch
