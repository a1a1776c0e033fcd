WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
)
SELECT r.reviewee_id AS seller, r.reviewer_id AS reviewer, o.order_id, o.amount AS price, s.amount AS paid_back
FROM reviews r JOIN orders o ON o.order_id = r.order_id JOIN sends s ON s.src = r.reviewee_id AND s.dst = r.reviewer_id
WHERE r.stars = 5 AND s.sent_at > o.ordered_at AND s.sent_at - INTERVAL 5 DAY <= r.posted_at AND s.amount >= o.amount - 25
