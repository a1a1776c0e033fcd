WITH pairs AS (
  SELECT buyer_id, seller_id, count(*) AS n, sum(amount) AS total
  FROM orders WHERE status IN ('completed', 'refunded') GROUP BY buyer_id, seller_id HAVING sum(amount) >= 250
)
SELECT x.buyer_id AS a, y.buyer_id AS b, z.buyer_id AS c, x.n + y.n + z.n AS trades, least(x.total, y.total, z.total) AS circulated
FROM pairs x JOIN pairs y ON x.seller_id = y.buyer_id JOIN pairs z ON y.seller_id = z.buyer_id AND z.seller_id = x.buyer_id
WHERE x.buyer_id < y.buyer_id AND x.buyer_id < z.buyer_id AND y.buyer_id <> z.buyer_id
