SELECT a.country, t.channel, count(*), count(DISTINCT t.dst), sum(t.amount), round(avg(t.amount), 2), max(t.ts)
FROM transfers t JOIN accounts a ON t.src = a.account_id
WHERE t.channel IN ('card', 'wire') AND a.country LIKE '%S' AND t.amount BETWEEN 10 AND 5000.5
GROUP BY ROLLUP (a.country, t.channel) HAVING count(*) > 1 ORDER BY 1 NULLS LAST, 2 DESC;

WITH ranked AS (
  SELECT *, row_number() OVER w AS place, lag(ts) OVER w AS earlier, dense_rank() OVER w AS standing,
         sum(amount) OVER (PARTITION BY src ORDER BY ts RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW) AS paid,
         max(amount) OVER (PARTITION BY src ORDER BY ts ROWS 2 PRECEDING) AS most, count(*) OVER (PARTITION BY src) AS n
  FROM transfers WINDOW w AS (PARTITION BY src ORDER BY ts, transfer_id))
SELECT a.*, b.paid AS passed_on FROM ranked a JOIN ranked b ON a.dst = b.src AND b.ts < a.ts + INTERVAL 2 HOURS
WHERE a.place = 1 AND b.place = 1 ORDER BY a.paid DESC, a.transfer_id LIMIT 100;

WITH edges AS (
  SELECT src, dst, sum(amount) AS total, min(ts) AS opened FROM transfers GROUP BY src, dst
  UNION ALL
  SELECT a.account_id, b.account_id, 0, CAST(a.first_seen AS TIMESTAMP_NTZ)
  FROM devices a JOIN devices b USING (device_id) WHERE a.account_id <> b.account_id)
SELECT DISTINCT least(a.src, b.src, c.src) AS low, greatest(a.total, b.total) AS high
FROM edges a, edges b, edges c
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = a.src AND abs(a.total - b.total) <= 0.5 * a.total;

SELECT t.transfer_id, coalesce(upper(a.kind), 'none') || '/' || substr(t.channel, 1, 2) AS label,
       CASE WHEN a.risk_score IS NULL THEN 0 ELSE datediff(CAST(t.ts AS DATE), a.opened_on) % 7 END AS age
FROM transfers t LEFT JOIN accounts a ON t.dst = a.account_id AND a.opened_on >= DATE '2020-01-01'
WHERE t.ts >= TIMESTAMP '2026-11-01 00:00:00' AND (t.channel = 'ach' OR hour(t.ts) < 6)
  AND t.src IN (SELECT account_id FROM devices)
  AND NOT EXISTS (SELECT 1 FROM transfers back WHERE back.src = t.dst AND back.dst = t.src AND back.ts > t.ts);

SELECT account_id, (SELECT count(*) FROM transfers WHERE src = account_id) AS payments FROM accounts
WHERE risk_score > (SELECT avg(risk_score) FROM accounts) AND account_id NOT IN (SELECT dst FROM transfers WHERE amount > 900);

SELECT date_trunc('day', ts) AS day, extract(MONTH FROM ts) AS month, count(*) FILTER (WHERE channel = 'card') AS cards,
       sum(amount) / nullif(count(*), 0) AS mean, stddev(amount), median(amount), size(collect_set(channel)) AS channels
FROM transfers GROUP BY ALL;

WITH RECURSIVE reached(account_id, depth) AS (
  SELECT account_id, 0 FROM accounts WHERE risk_score > 97
  UNION ALL
  SELECT t.dst, r.depth + 1 FROM reached r JOIN transfers t ON t.src = r.account_id WHERE r.depth < 2 AND t.amount > 999)
SELECT account_id, min(depth) FROM reached GROUP BY account_id;

SELECT * FROM (SELECT src FROM transfers INTERSECT SELECT dst FROM transfers EXCEPT SELECT device_id FROM devices) busy
FULL JOIN (SELECT * FROM accounts JOIN (VALUES ('CY', 1), ('PA', 2)) AS havens(country, tier) USING (country)) listed
ON busy.src = listed.account_id;
