-- A ring over groups whose sums are compared.
WITH pairs AS (SELECT src, dst, sum(amount) AS total, max(second) AS last FROM transfers WHERE id % 9 <> :n GROUP BY src, dst)
SELECT a.src, b.src AS via, c.src AS back, a.total, c.last
FROM pairs a
JOIN pairs b ON b.src = a.dst AND b.total BETWEEN a.total * 0.8 AND a.total
JOIN pairs c ON c.src = b.dst AND c.dst = a.src AND c.total BETWEEN b.total * 0.8 AND b.total
