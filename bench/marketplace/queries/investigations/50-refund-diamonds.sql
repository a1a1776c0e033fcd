WITH ordinary AS (SELECT account_id FROM accounts WHERE tier <> 'pro'),
bad AS (
  SELECT DISTINCT buyer_id, seller_id FROM orders
  WHERE status IN ('refunded', 'disputed', 'cancelled') AND buyer_id IN (SELECT account_id FROM ordinary)
), onward AS (
  SELECT buyer_id, seller_id, sum(amount) AS total FROM orders
  WHERE status = 'completed' AND buyer_id IN (SELECT account_id FROM ordinary)
  GROUP BY buyer_id, seller_id
), legs AS (
  SELECT b.buyer_id AS claimant, b.seller_id AS middle, o.seller_id AS beneficiary, o.total
  FROM bad b JOIN onward o ON o.buyer_id = b.seller_id WHERE o.seller_id <> b.buyer_id
)
SELECT x.claimant, x.beneficiary, count(*) AS diamonds, max(x.total + y.total) AS largest
FROM legs x JOIN legs y ON y.claimant = x.claimant AND y.beneficiary = x.beneficiary AND x.middle < y.middle
GROUP BY x.claimant, x.beneficiary
