WITH ranked AS (
  SELECT buyer_id, seller_id, amount, ordered_at,
    row_number() OVER (PARTITION BY buyer_id, seller_id ORDER BY ordered_at DESC, order_id DESC) AS rn
  FROM (SELECT DISTINCT order_id, buyer_id, seller_id, amount, ordered_at FROM orders WHERE delivery = 'pickup' AND buyer_id IS NOT NULL) u
), latest AS (SELECT * FROM ranked WHERE rn = 1)
SELECT a.buyer_id AS a_id, b.buyer_id AS b_id, c.buyer_id AS c_id, greatest(a.ordered_at, b.ordered_at, c.ordered_at) AS last_trade
FROM latest a JOIN latest b ON b.buyer_id = a.seller_id JOIN latest c ON c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id
WHERE a.buyer_id = least(a.buyer_id, b.buyer_id, c.buyer_id)
  AND greatest(a.ordered_at, b.ordered_at, c.ordered_at) <= least(a.ordered_at, b.ordered_at, c.ordered_at) + INTERVAL 45 DAY
