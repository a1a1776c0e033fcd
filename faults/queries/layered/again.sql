-- Every account pays more than once, but the payees' partitions bring in single payments of others. Those divide by
-- zero, so a reduction must not thin this window's input.
WITH receipts AS (SELECT src, dst, second, count(*) OVER (PARTITION BY dst) AS received FROM transfers WHERE dst <> 1),
hops AS (SELECT *, 1000 % (count(*) OVER (PARTITION BY src) - 1) AS rest FROM receipts WHERE received > 0)
SELECT a.id, h.dst, h.received, h.rest
FROM transfers a JOIN hops h ON h.src = a.dst AND h.second > a.second
WHERE a.amount BETWEEN 990 + :n AND 990.05 + :n
