WITH t AS (
  SELECT o.buyer_id, o.seller_id, o.amount, o.ordered_at, coalesce(k.risk, 'unrated') AS risk
  FROM orders o LEFT JOIN categories k ON k.category_id = o.category_id
  WHERE o.status <> 'cancelled' AND o.amount BETWEEN 150 AND 2500 AND o.ordered_at >= TIMESTAMP '2025-03-01 00:00:00'
)
SELECT a.risk, count(*) AS rings, sum(a.amount) AS opening_value, min(a.ordered_at) AS earliest
FROM t a
JOIN t b ON b.buyer_id = a.seller_id AND b.ordered_at > a.ordered_at AND abs(b.amount - a.amount) < 20
JOIN t c ON c.buyer_id = b.seller_id AND c.ordered_at > b.ordered_at AND abs(c.amount - b.amount) < 20
JOIN t d ON d.buyer_id = c.seller_id AND d.ordered_at > c.ordered_at AND d.seller_id = a.buyer_id
WHERE d.ordered_at <= a.ordered_at + INTERVAL 7 DAY AND c.buyer_id <> a.buyer_id
  AND NOT EXISTS (SELECT 1 FROM watchlist w WHERE w.account_id = a.buyer_id AND w.cleared_on IS NULL)
GROUP BY a.risk
