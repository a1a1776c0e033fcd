-- Groups that may be left in part, under a division. The rows are stored before any is given.
WITH payers AS (SELECT src, dst, count(*) AS payments, max(second) AS last FROM transfers GROUP BY src, dst)
SELECT a.id, p.dst, CAST(floor(1000 / p.payments) AS BIGINT) AS part, p.last
FROM transfers a JOIN payers p ON p.src = a.dst
WHERE a.amount >= 995 + :n
