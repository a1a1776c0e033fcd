-- A chain through the payee, where the merchant is a heavy value.
SELECT a.region, l.batch, count(*) AS payments, sum(t.amount) AS received
FROM transfers t
JOIN accounts a ON a.account = t.dst
JOIN limits l ON l.region = a.region AND t.amount >= l.smallest
GROUP BY a.region, l.batch
