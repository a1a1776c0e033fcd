WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), big AS (SELECT * FROM private_sales WHERE amount > 150)
SELECT month(a.ordered_at) AS order_month, count(*) AS rings, count(DISTINCT a.buyer_id) AS starters, max(e.amount) AS largest_closing
FROM big a, big b, big c, big d, big e
WHERE a.seller_id = b.buyer_id AND b.seller_id = c.buyer_id AND c.seller_id = d.buyer_id
  AND d.seller_id = e.buyer_id AND e.seller_id = a.buyer_id
  AND a.ordered_at < b.ordered_at AND b.ordered_at < c.ordered_at AND c.ordered_at < d.ordered_at AND d.ordered_at < e.ordered_at
  AND e.ordered_at - INTERVAL 14 DAY < a.ordered_at
GROUP BY month(a.ordered_at)
ORDER BY order_month
