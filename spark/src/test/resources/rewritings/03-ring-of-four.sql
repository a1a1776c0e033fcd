-- The filter in a CTE, and the window as a difference.
WITH large AS (SELECT * FROM transfers WHERE 500 <= amount)
SELECT a.src, count(*), max(a.amount)
FROM large d, large b, large a, large c
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = d.src AND d.dst = a.src
  AND a.ts < b.ts AND b.ts < c.ts AND c.ts < d.ts AND d.ts - a.ts <= INTERVAL 14 DAY
GROUP BY a.src;

-- The window in hours, counted back from the last hop, over string keys.
WITH large AS (SELECT CAST(src AS STRING) AS src, CAST(dst AS STRING) AS dst, ts, amount FROM transfers WHERE amount >= 500)
SELECT a.src, count(*), max(a.amount)
FROM large a, large b, large c, large d
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = d.src AND d.dst = a.src
  AND a.ts < b.ts AND b.ts < c.ts AND c.ts < d.ts AND d.ts - INTERVAL 336 HOUR <= a.ts
GROUP BY a.src;
