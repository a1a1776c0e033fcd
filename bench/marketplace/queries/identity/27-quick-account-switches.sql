WITH l AS (SELECT DISTINCT device_id, account_id, seen_at FROM logins WHERE device_id IS NOT NULL),
sw AS (
  SELECT device_id, account_id, seen_at,
    lead(account_id) OVER (PARTITION BY device_id ORDER BY seen_at, account_id) AS next_account,
    lead(seen_at) OVER (PARTITION BY device_id ORDER BY seen_at, account_id) AS next_at FROM l
)
SELECT sw.device_id, sw.seen_at, o.order_id, o.amount
FROM sw JOIN orders o ON o.seller_id = sw.account_id AND o.buyer_id = sw.next_account
WHERE sw.account_id <> sw.next_account AND sw.next_at < sw.seen_at + INTERVAL 7 DAY
