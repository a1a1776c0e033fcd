WITH t AS (
  SELECT DISTINCT order_id, buyer_id, seller_id, amount, ordered_at FROM orders WHERE status = 'completed' AND amount >= 200
)
SELECT a.buyer_id, count(*) AS rings, sum(a.amount) AS opening_value, max(d.ordered_at) AS last_closed
FROM t a
JOIN t b ON b.buyer_id = a.seller_id AND b.ordered_at BETWEEN a.ordered_at AND a.ordered_at + INTERVAL 3 DAY
JOIN t c ON c.buyer_id = b.seller_id AND c.ordered_at BETWEEN b.ordered_at AND b.ordered_at + INTERVAL 3 DAY
JOIN t d ON d.buyer_id = c.seller_id AND d.ordered_at BETWEEN c.ordered_at AND c.ordered_at + INTERVAL 3 DAY
WHERE d.seller_id = a.buyer_id AND a.buyer_id <> c.buyer_id AND b.buyer_id <> d.buyer_id
  AND b.amount BETWEEN a.amount * 0.9 AND a.amount * 1.1
  AND c.amount BETWEEN a.amount * 0.9 AND a.amount * 1.1
  AND d.amount BETWEEN a.amount * 0.9 AND a.amount * 1.1
GROUP BY a.buyer_id
