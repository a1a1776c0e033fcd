WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
)
SELECT o.seller_id, count(DISTINCT o.order_id) AS orders_repaid, count(DISTINCT s1.dst) AS middlemen, max(s2.amount) AS largest_repayment
FROM orders o JOIN sends s1 ON s1.src = o.seller_id JOIN sends s2 ON s2.src = s1.dst AND s2.dst = o.buyer_id
WHERE o.status = 'completed' AND s1.sent_at BETWEEN o.ordered_at - INTERVAL 2 DAY AND o.ordered_at + INTERVAL 14 DAY
  AND s2.sent_at >= s1.sent_at AND s2.amount * 10 >= o.amount * 8
GROUP BY o.seller_id
