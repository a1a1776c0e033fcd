WITH quiet AS (SELECT seller_id FROM orders GROUP BY seller_id HAVING count(*) <= 12),
e AS (
  SELECT DISTINCT buyer_id AS src, seller_id AS dst FROM orders
  WHERE ordered_at >= TIMESTAMP '2025-04-01 00:00:00' AND buyer_id <> seller_id AND seller_id IN (SELECT seller_id FROM quiet)
)
SELECT coalesce(m.country, 'unknown') AS home_country, m.id_verified, count(*) AS rings
FROM e e1 JOIN e e2 ON e1.dst = e2.src JOIN e e3 ON e2.dst = e3.src JOIN e e4 ON e3.dst = e4.src AND e4.dst = e1.src
JOIN accounts m ON m.account_id = e1.src
WHERE e1.src < e2.src AND e1.src < e3.src AND e1.src < e4.src AND e2.src <> e4.src
GROUP BY coalesce(m.country, 'unknown'), m.id_verified
