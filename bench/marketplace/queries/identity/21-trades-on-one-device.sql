WITH dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
)
SELECT b.device_id, count(*) AS trades, count(DISTINCT o.buyer_id) AS buyers, sum(o.amount) AS traded
FROM orders o JOIN dev b ON b.account_id = o.buyer_id JOIN dev s ON s.account_id = o.seller_id AND s.device_id = b.device_id
WHERE o.status <> 'cancelled' AND o.buyer_id <> o.seller_id
GROUP BY b.device_id
