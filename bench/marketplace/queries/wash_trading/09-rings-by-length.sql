WITH private_sales AS (
  SELECT o.order_id, o.buyer_id, o.seller_id, o.amount, o.ordered_at
  FROM orders o JOIN accounts s ON s.account_id = o.seller_id
  WHERE o.status = 'completed' AND s.tier <> 'pro' AND o.buyer_id <> o.seller_id
), two AS (
  SELECT a.buyer_id AS origin, b.seller_id AS reached, a.amount, a.ordered_at AS t0, b.ordered_at AS t1
  FROM private_sales a JOIN private_sales b ON a.seller_id = b.buyer_id
  WHERE b.ordered_at > a.ordered_at AND b.ordered_at < a.ordered_at + INTERVAL 48 HOUR
), found AS (
  SELECT 2 AS hops, origin, amount FROM two WHERE origin = reached
  UNION ALL
  SELECT 3, p.origin, p.amount FROM two p JOIN private_sales c ON c.buyer_id = p.reached AND c.seller_id = p.origin
  WHERE c.ordered_at > p.t1 AND c.ordered_at < p.t1 + INTERVAL 48 HOUR
  UNION ALL
  SELECT 4, p.origin, p.amount FROM two p JOIN two q ON q.origin = p.reached AND q.reached = p.origin
  WHERE q.t0 > p.t1 AND q.t0 < p.t1 + INTERVAL 48 HOUR AND p.origin <> p.reached
)
SELECT hops, count(*) AS rings, count(DISTINCT origin) AS origins, sum(amount) AS opening_value FROM found GROUP BY hops
