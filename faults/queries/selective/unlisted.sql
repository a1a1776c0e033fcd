-- A chain from the watchlist under NOT IN, which must also drop the transfers that have no payee.
SELECT t1.id AS hop1, t2.id AS hop2, p.region
FROM watchlist w
JOIN transfers t1 ON t1.src = w.account
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.second <= t1.second + 1728000
JOIN accounts p ON p.account = t1.dst AND p.region NOT IN ('region-1', 'region-2')
WHERE t2.dst NOT IN (SELECT account FROM accounts WHERE region = 'region-:n')
