-- A window and an aggregate by a key of the layout, with no join. The merchant is a heavy key.
SELECT dst, count(*) AS receipts, sum(running) AS weight, count(DISTINCT src) AS payers
FROM (SELECT src, dst, sum(amount) OVER (PARTITION BY dst ORDER BY second) AS running FROM transfers WHERE id % 9 <> :n)
GROUP BY dst
