-- Every transfer meets small tables, which are copied to it. The digest is slow, so that a fault finds the join running.
SELECT l.region, t.batch, count(*) AS hits, sum(t.amount) AS total,
       sum(ascii(md5(repeat(concat(l.region, CAST(t.id AS STRING)), 100)))) AS digest
FROM transfers t
JOIN accounts a ON a.account = t.src
JOIN limits l ON l.region = a.region
WHERE t.id % 9 <> :n AND t.amount + l.smallest <> 500
GROUP BY l.region, t.batch
