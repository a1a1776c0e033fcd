-- A ring of three from a few accounts, within a window, but not through the payees of one region.
SELECT t1.id AS hop1, t2.id AS hop2, t3.id AS hop3, t1.src, t1.amount
FROM accounts s
JOIN transfers t1 ON t1.src = s.account
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.second <= t1.second + 2592000
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src AND t3.second > t2.second AND t3.second <= t1.second + 2592000
WHERE s.account % 40 = :n
  AND NOT EXISTS (SELECT 1 FROM accounts m WHERE m.account = t1.dst AND m.region = 'region-3')
