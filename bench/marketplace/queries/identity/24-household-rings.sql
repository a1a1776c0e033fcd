WITH hh AS (SELECT account_id, postcode || '/' || house_no AS household FROM accounts WHERE postcode IS NOT NULL AND tier <> 'pro'),
e AS (
  SELECT b.household AS src, s.household AS dst, sum(o.amount) AS total
  FROM orders o JOIN hh b ON b.account_id = o.buyer_id JOIN hh s ON s.account_id = o.seller_id
  WHERE b.household <> s.household AND o.amount >= 180 GROUP BY b.household, s.household
)
SELECT x.src AS household, count(*) AS rings, max(x.total + y.total + z.total) AS largest_ring
FROM e x JOIN e y ON y.src = x.dst JOIN e z ON z.src = y.dst AND z.dst = x.src
GROUP BY x.src HAVING count(*) >= 2
