SELECT root.handle, count(DISTINCT g.account_id) AS grandchildren, count(*) AS purchases, count(o.promo_code) AS promos
FROM accounts root JOIN accounts c ON c.referred_by = root.account_id JOIN accounts g ON g.referred_by = c.account_id
JOIN orders o ON o.buyer_id = g.account_id AND o.seller_id = root.account_id
WHERE NOT g.id_verified OR NOT c.id_verified OR o.promo_code IS NOT NULL
GROUP BY root.handle
