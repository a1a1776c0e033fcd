WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
)
SELECT a.buyer_id AS origin, a.seller_id AS middle, b.seller_id AS destination, a.amount AS paid, b.amount AS passed_on
FROM private_sales a JOIN private_sales b ON b.buyer_id = a.seller_id
WHERE b.ordered_at BETWEEN a.ordered_at AND a.ordered_at + INTERVAL 4 DAY AND a.buyer_id <> b.seller_id
  AND EXISTS (SELECT 1 FROM dev x JOIN dev y ON x.device_id = y.device_id WHERE x.account_id = a.buyer_id AND y.account_id = b.seller_id)
