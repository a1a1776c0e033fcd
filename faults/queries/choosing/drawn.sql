-- An input draws a join key by chance. Either value has the same partners, unless two attempts draw differently.
SELECT a.region, count(*) AS paths, CAST(sum(t1.id % 1009 + t2.id % 997) AS BIGINT) AS ids
FROM (SELECT id, src, dst, CAST(floor(random() * 2) AS INT) AS lot FROM transfers) t1
JOIN (SELECT account, region, 0 AS lot FROM accounts UNION ALL SELECT account, region, 1 AS lot FROM accounts) a
  ON a.account = t1.src AND a.lot = t1.lot
JOIN transfers t2 ON t2.src = t1.dst
GROUP BY a.region
