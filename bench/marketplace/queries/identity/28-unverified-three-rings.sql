WITH t AS (
  SELECT o.buyer_id, o.seller_id, o.amount, o.ordered_at, b.id_verified, b.country
  FROM orders o JOIN accounts b ON b.account_id = o.buyer_id
  WHERE o.status = 'completed' AND b.tier IN ('private', 'plus')
)
SELECT a.country, count(*) AS rings, sum(a.amount) AS opening_value, count(v.account_id) AS opened_by_vpn_user
FROM t a JOIN t b ON b.buyer_id = a.seller_id AND b.ordered_at > a.ordered_at
JOIN t c ON c.buyer_id = b.seller_id AND c.seller_id = a.buyer_id AND c.ordered_at > b.ordered_at
LEFT JOIN (SELECT DISTINCT account_id FROM logins WHERE via_vpn) v ON v.account_id = a.buyer_id
WHERE c.ordered_at <= a.ordered_at + INTERVAL 10 DAY AND NOT (a.id_verified AND b.id_verified AND c.id_verified)
GROUP BY a.country
