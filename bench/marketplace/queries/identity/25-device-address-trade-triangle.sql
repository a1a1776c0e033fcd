WITH dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
), linked AS (
  SELECT DISTINCT x.account_id AS a, y.account_id AS b FROM dev x JOIN dev y ON x.device_id = y.device_id AND x.account_id <> y.account_id
)
SELECT l.a AS buyer, l.b AS device_mate, q.account_id AS housemate_of_mate, count(*) AS trades, sum(o.amount) AS traded
FROM linked l JOIN accounts p ON p.account_id = l.b
JOIN accounts q ON q.postcode = p.postcode AND q.house_no = p.house_no AND q.account_id <> p.account_id
JOIN orders o ON o.buyer_id = l.a AND o.seller_id = q.account_id
GROUP BY l.a, l.b, q.account_id
