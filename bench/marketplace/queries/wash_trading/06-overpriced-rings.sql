WITH dear AS (
  SELECT o.buyer_id, o.seller_id, o.ordered_at, k.department, o.amount - k.typical_price AS excess, o.amount * k.fee_rate AS fee
  FROM orders o JOIN categories k ON k.category_id = o.category_id
  WHERE o.amount > 2 * k.typical_price AND o.status <> 'cancelled'
)
SELECT a.department, count(*) AS rings, sum(a.excess + b.excess + c.excess) AS excess_paid, sum(a.fee) AS opening_fees
FROM dear a JOIN dear b ON a.seller_id = b.buyer_id JOIN dear c ON b.seller_id = c.buyer_id
WHERE c.seller_id = a.buyer_id AND b.ordered_at >= a.ordered_at AND c.ordered_at >= b.ordered_at
  AND c.ordered_at < a.ordered_at + INTERVAL 30 DAY
GROUP BY a.department
