SELECT a.buyer_id, a.seller_id, count(*) AS round_trips, sum(b.amount) AS returned
FROM orders a JOIN orders b ON a.buyer_id = b.seller_id AND a.seller_id = b.buyer_id
WHERE a.status = 'completed' AND b.status = 'completed' AND a.buyer_id <> a.seller_id
  AND b.ordered_at > a.ordered_at AND b.ordered_at <= a.ordered_at + INTERVAL 21 DAY AND abs(a.amount - b.amount) <= 50
  AND NOT EXISTS (SELECT 1 FROM orders r WHERE r.buyer_id = a.buyer_id AND r.seller_id = a.seller_id AND r.status = 'refunded')
GROUP BY a.buyer_id, a.seller_id
