WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), rated AS (
  SELECT p.* FROM private_sales p
  WHERE EXISTS (SELECT 1 FROM reviews r WHERE r.order_id = p.order_id AND r.stars >= 4 AND r.posted_at < p.ordered_at + INTERVAL 2 DAY)
)
SELECT m.handle, m.tier, count(*) AS rings, sum(a.amount + b.amount + c.amount) AS ring_value
FROM rated a JOIN private_sales b ON b.buyer_id = a.seller_id AND b.ordered_at > a.ordered_at
JOIN rated c ON c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id AND c.ordered_at > b.ordered_at
JOIN accounts m ON m.account_id = a.buyer_id
WHERE c.ordered_at <= a.ordered_at + INTERVAL 21 DAY
GROUP BY m.handle, m.tier
