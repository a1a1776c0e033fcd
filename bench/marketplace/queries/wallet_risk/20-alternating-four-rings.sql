WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
)
SELECT a.order_id AS first_order, c.order_id AS second_order, a.buyer_id, b.amount AS first_send, d.amount AS second_send
FROM private_sales a JOIN sends b ON b.src = a.seller_id
JOIN private_sales c ON c.buyer_id = b.dst JOIN sends d ON d.src = c.seller_id AND d.dst = a.buyer_id
WHERE a.buyer_id <> c.buyer_id AND a.ordered_at <= b.sent_at AND b.sent_at <= c.ordered_at AND c.ordered_at <= d.sent_at
  AND a.ordered_at >= d.sent_at - INTERVAL 60 DAY
