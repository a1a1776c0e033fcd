WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
)
SELECT a.buyer_id AS listed, count(DISTINCT c.seller_id) AS reached, count(*) AS paths, max(least(a.amount, b.amount, c.amount)) AS widest_path
FROM private_sales a
JOIN private_sales b ON b.buyer_id = a.seller_id AND b.ordered_at > a.ordered_at AND b.ordered_at < a.ordered_at + INTERVAL 30 DAY
JOIN private_sales c ON c.buyer_id = b.seller_id AND c.ordered_at > b.ordered_at AND c.ordered_at < b.ordered_at + INTERVAL 30 DAY
WHERE a.buyer_id IN (SELECT account_id FROM watchlist WHERE severity >= 3) AND c.seller_id <> a.buyer_id
  AND a.amount IS NOT NULL AND b.amount IS NOT NULL AND c.amount IS NOT NULL
GROUP BY a.buyer_id
