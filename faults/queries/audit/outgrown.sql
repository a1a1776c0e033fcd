-- A small block feeds one that is many times its size, so an estimate of the first alone cannot cover the query.
SELECT count(*) AS paths, sum(t1.amount) AS paid, max(floors.smallest) AS highest
FROM (SELECT a.account, min(l.smallest) AS smallest
      FROM accounts a JOIN limits l ON l.region = a.region
      GROUP BY a.account) floors
JOIN transfers t1 ON t1.src = floors.account
JOIN transfers t2 ON t2.src = t1.dst
