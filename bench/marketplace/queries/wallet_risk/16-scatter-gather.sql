WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), flows AS (
  SELECT src, dst, amount, sent_at AS ts FROM sends
  UNION
  SELECT buyer_id, seller_id, amount, ordered_at FROM orders WHERE delivery = 'pickup' AND status = 'completed'
)
SELECT a.src AS origin, b.dst AS collector, count(DISTINCT a.dst) AS mules, sum(b.amount) AS gathered
FROM flows a JOIN flows b ON b.src = a.dst
WHERE a.src <> b.dst AND b.ts BETWEEN a.ts AND a.ts + INTERVAL 30 DAY
  AND NOT EXISTS (SELECT 1 FROM accounts p WHERE p.account_id = a.dst AND p.tier = 'pro')
GROUP BY a.src, b.dst HAVING count(DISTINCT a.dst) >= 2
