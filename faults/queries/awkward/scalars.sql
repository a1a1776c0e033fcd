-- A join in a subquery of a subquery.
SELECT t.batch, count(*) AS above
FROM transfers t JOIN accounts a ON a.account = t.src
WHERE t.amount > (SELECT min(u.amount) FROM transfers u JOIN watchlist w ON w.account = u.src
                  WHERE u.amount > (SELECT max(l.smallest) FROM limits l JOIN accounts b ON b.region = l.region))
GROUP BY t.batch
