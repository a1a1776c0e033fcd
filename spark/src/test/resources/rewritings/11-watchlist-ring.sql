-- The watchlist as a CTE that is joined last.
WITH watched AS (SELECT account_id AS suspect FROM accounts WHERE 95 <= risk_score AND account_id % 400 = 7)
SELECT suspect, a.dst, b.dst, c.dst, a.amount
FROM transfers c, transfers a, transfers d, transfers b, watched
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = d.src AND d.dst = a.src AND d.dst = suspect
  AND a.ts < b.ts AND b.ts < c.ts AND c.ts < d.ts;

-- String keys.
WITH t AS (SELECT CAST(src AS STRING) AS src, CAST(dst AS STRING) AS dst, ts, amount FROM transfers)
SELECT a.src, a.dst, b.dst, c.dst, a.amount
FROM accounts w, t a, t b, t c, t d
WHERE a.src = CAST(w.account_id AS STRING) AND w.risk_score >= 95 AND w.account_id % 400 = 7
  AND a.dst = b.src AND b.dst = c.src AND c.dst = d.src AND d.dst = a.src
  AND a.ts < b.ts AND b.ts < c.ts AND c.ts < d.ts;
