WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), flows AS (
  SELECT buyer_id AS src, seller_id AS dst, ordered_at AS ts, amount FROM orders WHERE amount >= 190 AND status <> 'cancelled'
  UNION ALL
  SELECT src, dst, sent_at, amount FROM sends WHERE amount >= 190
), opening AS (
  SELECT f.* FROM flows f WHERE EXISTS (SELECT 1 FROM watchlist w WHERE w.account_id = f.src AND w.reason IN ('police_request', 'counterfeit'))
)
SELECT DISTINCT a.src AS listed, b.src AS hop_one, c.src AS hop_two, d.src AS hop_three, e.src AS hop_four
FROM opening a
JOIN flows b ON b.src = a.dst AND b.ts > a.ts AND b.ts <= a.ts + INTERVAL 2 DAY
JOIN flows c ON c.src = b.dst AND c.ts > b.ts AND c.ts <= b.ts + INTERVAL 2 DAY
JOIN flows d ON d.src = c.dst AND d.ts > c.ts AND d.ts <= c.ts + INTERVAL 2 DAY
JOIN flows e ON e.src = d.dst AND e.ts > d.ts AND e.ts <= d.ts + INTERVAL 2 DAY AND e.dst = a.src
WHERE e.amount >= 0.75 * a.amount AND c.src <> a.src AND d.src <> a.src
