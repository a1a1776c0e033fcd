WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), rings AS (
  SELECT DISTINCT a.buyer_id AS x, b.buyer_id AS y, c.buyer_id AS z
  FROM private_sales a JOIN private_sales b ON b.buyer_id = a.seller_id
  JOIN private_sales c ON c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id
  WHERE a.ordered_at < b.ordered_at AND b.ordered_at < c.ordered_at AND c.ordered_at <= a.ordered_at + INTERVAL 5 DAY
), members AS (SELECT x AS account_id FROM rings UNION ALL SELECT y FROM rings UNION ALL SELECT z FROM rings),
scored AS (SELECT account_id, count(*) AS ring_count FROM members GROUP BY account_id)
SELECT m.handle, s.ring_count, m.country, coalesce(w.severity, 0) AS listed_severity
FROM scored s JOIN accounts m ON m.account_id = s.account_id
LEFT JOIN (SELECT account_id, max(severity) AS severity FROM watchlist GROUP BY account_id) w ON w.account_id = s.account_id
ORDER BY s.ring_count DESC, m.handle
LIMIT 500
