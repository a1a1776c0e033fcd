-- A ring whose hops are a union, in which the second branch runs backwards and a row may be in both.
WITH hops AS (
  SELECT src, dst, amount, second FROM transfers WHERE id % 3 <> 0
  UNION ALL SELECT dst, src, amount, second FROM transfers WHERE id % 2 = 1)
SELECT a.src, b.src AS via, c.src AS back, a.amount, c.second
FROM hops a
JOIN hops b ON b.src = a.dst AND b.second > a.second AND b.amount BETWEEN a.amount * 0.7 AND a.amount
JOIN hops c ON c.src = b.dst AND c.dst = a.src AND c.second > b.second
WHERE a.amount >= 980 + :n
