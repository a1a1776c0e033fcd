WITH spend AS (
  SELECT buyer_id, seller_id, sum(amount) AS total FROM orders WHERE buyer_id <> seller_id AND amount IS NOT NULL GROUP BY buyer_id, seller_id
), fav AS (
  SELECT buyer_id, seller_id, total FROM (SELECT s.*, rank() OVER (PARTITION BY buyer_id ORDER BY total DESC) AS pos FROM spend s) x WHERE pos <= 2
)
SELECT a.buyer_id AS id1, b.buyer_id AS id2, c.buyer_id AS id3, d.buyer_id AS id4, e.buyer_id AS id5,
  a.total + b.total + c.total + d.total + e.total AS ring_value
FROM fav a JOIN fav b ON b.buyer_id = a.seller_id JOIN fav c ON c.buyer_id = b.seller_id
JOIN fav d ON d.buyer_id = c.seller_id JOIN fav e ON e.buyer_id = d.seller_id AND e.seller_id = a.buyer_id
WHERE a.buyer_id < least(b.buyer_id, c.buyer_id, d.buyer_id, e.buyer_id)
