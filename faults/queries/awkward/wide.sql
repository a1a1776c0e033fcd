-- Long texts are on both sides of the join, and are compared after it.
SELECT m1.batch, a.region, count(*) AS pairs, CAST(sum(ascii(greatest(m1.memo, m2.memo))) AS BIGINT) AS letters
FROM memos m1
JOIN memos m2 ON m2.account = m1.account AND m2.memo <> m1.memo
JOIN accounts a ON a.account = m1.account
WHERE m1.id % 4 = 0
GROUP BY m1.batch, a.region
