SELECT b.postcode, b.house_no, count(*) AS trades, sum(CASE WHEN o.promo_code IS NOT NULL THEN 1 ELSE 0 END) AS with_promo, count(r.order_id) AS praised
FROM orders o JOIN accounts b ON b.account_id = o.buyer_id
JOIN accounts s ON s.account_id = o.seller_id AND s.postcode = b.postcode AND s.house_no = b.house_no
LEFT JOIN reviews r ON r.order_id = o.order_id AND r.stars = 5
WHERE o.delivery IN ('parcel', 'locker')
GROUP BY b.postcode, b.house_no
