WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), trade AS (
  SELECT DISTINCT o.seller_id, k.department FROM orders o JOIN categories k ON k.category_id = o.category_id WHERE o.status = 'completed'
)
SELECT t1.department, count(*) AS attacks, count(DISTINCT s.src) AS sponsors, count(DISTINCT r.reviewee_id) AS victims
FROM sends s JOIN reviews r ON r.reviewer_id = s.dst AND r.stars = 1
JOIN trade t1 ON t1.seller_id = s.src JOIN trade t2 ON t2.seller_id = r.reviewee_id AND t2.department = t1.department
WHERE r.posted_at >= s.sent_at AND r.posted_at < s.sent_at + INTERVAL 72 HOUR AND s.src <> r.reviewee_id
GROUP BY t1.department
