WITH abroad AS (
  SELECT o.buyer_id, o.seller_id, o.amount, o.ordered_at, b.country AS from_country, s.country AS to_country
  FROM orders o JOIN accounts b ON b.account_id = o.buyer_id JOIN accounts s ON s.account_id = o.seller_id
  WHERE b.country <> s.country AND s.tier <> 'pro' AND o.amount >= 100
)
SELECT a.from_country AS home, a.to_country AS first_stop, b.to_country AS second_stop, count(*) AS chains, sum(c.amount) AS brought_home
FROM abroad a JOIN abroad b ON b.buyer_id = a.seller_id JOIN abroad c ON c.buyer_id = b.seller_id AND c.to_country = a.from_country
WHERE b.ordered_at BETWEEN a.ordered_at AND a.ordered_at + INTERVAL 10 DAY
  AND c.ordered_at BETWEEN b.ordered_at AND b.ordered_at + INTERVAL 10 DAY AND c.amount * 2 > a.amount
GROUP BY a.from_country, a.to_country, b.to_country
