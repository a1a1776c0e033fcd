WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
)
SELECT a.seller_id AS cut_out, count(*) AS relays, sum(a.amount - b.amount) AS kept
FROM private_sales a JOIN private_sales b ON b.buyer_id = a.seller_id
LEFT JOIN orders direct ON direct.buyer_id = a.buyer_id AND direct.seller_id = b.seller_id
WHERE direct.order_id IS NULL AND a.buyer_id <> b.seller_id AND a.amount - b.amount BETWEEN 0 AND 15
  AND b.ordered_at > a.ordered_at AND b.ordered_at - INTERVAL 2 DAY <= a.ordered_at
GROUP BY a.seller_id HAVING count(*) >= 2
