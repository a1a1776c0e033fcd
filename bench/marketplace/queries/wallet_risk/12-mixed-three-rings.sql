WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), flows AS (
  SELECT src, dst, amount, sent_at AS ts, 'wallet' AS rail FROM sends WHERE amount >= 100
  UNION ALL
  SELECT buyer_id, seller_id, amount, ordered_at, 'order' FROM orders WHERE status = 'completed' AND amount >= 100
)
SELECT a.rail AS first_rail, b.rail AS second_rail, c.rail AS third_rail, count(*) AS rings, sum(c.amount) AS returned
FROM flows a JOIN flows b ON b.src = a.dst AND b.ts > a.ts AND b.ts <= a.ts + INTERVAL 5 DAY
JOIN flows c ON c.src = b.dst AND c.dst = a.src AND c.ts > b.ts AND c.ts <= b.ts + INTERVAL 5 DAY
GROUP BY a.rail, b.rail, c.rail
