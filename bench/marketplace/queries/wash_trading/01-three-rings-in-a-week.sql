WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
)
SELECT a.buyer_id AS first_account, b.buyer_id AS second_account, c.buyer_id AS third_account,
  a.ordered_at AS started_at, a.amount + b.amount + c.amount AS ring_value
FROM private_sales a
JOIN private_sales b ON b.buyer_id = a.seller_id AND b.ordered_at > a.ordered_at
JOIN private_sales c ON c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id AND c.ordered_at > b.ordered_at
WHERE c.ordered_at <= a.ordered_at + INTERVAL 7 DAY
