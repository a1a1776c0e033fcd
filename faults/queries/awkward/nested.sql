-- Four blocks, each of which reads the one before.
WITH one AS (SELECT t.dst AS account, count(*) AS paths
             FROM watchlist w JOIN transfers t ON t.src = w.account GROUP BY t.dst),
two AS (SELECT t.dst AS account, CAST(sum(one.paths) AS BIGINT) AS paths
        FROM one JOIN transfers t ON t.src = one.account GROUP BY t.dst),
three AS (SELECT t.dst AS account, CAST(sum(two.paths) AS BIGINT) AS paths
          FROM two JOIN transfers t ON t.src = two.account GROUP BY t.dst)
SELECT a.region, count(*) AS reached, CAST(sum(three.paths) AS BIGINT) AS paths
FROM three JOIN accounts a ON a.account = three.account
GROUP BY a.region
