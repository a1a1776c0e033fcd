WITH farmed AS (
  SELECT o.seller_id, count(*) AS cheap_reviews, min(r.posted_at) AS began
  FROM orders o JOIN reviews r ON r.order_id = o.order_id WHERE o.amount < 40 AND r.stars = 5
  GROUP BY o.seller_id HAVING count(*) BETWEEN 2 AND 50
)
SELECT f.seller_id, f.cheap_reviews, count(DISTINCT o.buyer_id) AS victims, sum(o.amount) AS at_risk
FROM farmed f JOIN orders o ON o.seller_id = f.seller_id AND o.ordered_at > f.began
WHERE o.status IN ('disputed', 'refunded') AND o.amount > 200
  AND NOT EXISTS (SELECT 1 FROM watchlist w WHERE w.account_id = f.seller_id)
GROUP BY f.seller_id, f.cheap_reviews
