-- Two blocks side by side: round trips, and payments to the watchlist.
SELECT 'round trip' AS kind, t1.batch, count(*) AS found, sum(t2.amount) AS moved
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.dst = t1.src
GROUP BY t1.batch
UNION ALL
SELECT 'watched', w.batch, count(*), sum(t.amount)
FROM watchlist w
JOIN transfers t ON t.dst = w.account
JOIN accounts a ON a.account = t.src
GROUP BY w.batch
