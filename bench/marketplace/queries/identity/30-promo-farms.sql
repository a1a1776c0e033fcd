WITH dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
), promo AS (SELECT DISTINCT buyer_id, seller_id, promo_code FROM orders WHERE promo_code IS NOT NULL)
SELECT p.seller_id, d.device_id, count(DISTINCT p.buyer_id) AS buyers, count(DISTINCT p.promo_code) AS codes
FROM promo p JOIN dev d ON d.account_id = p.buyer_id
GROUP BY p.seller_id, d.device_id HAVING count(DISTINCT p.buyer_id) > 1
