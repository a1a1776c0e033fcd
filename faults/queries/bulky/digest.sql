-- Depends on every row of the table that takes several round trips to upload.
SELECT a.region, m.batch, count(*) AS memos, CAST(sum(m.id) AS BIGINT) AS ids,
       CAST(sum(ascii(m.memo) * length(m.memo)) AS BIGINT) AS letters
FROM memos m JOIN accounts a ON a.account = m.account
GROUP BY a.region, m.batch
