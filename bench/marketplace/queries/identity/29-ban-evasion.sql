WITH dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
), links AS (
  SELECT x.account_id AS a, y.account_id AS b FROM dev x JOIN dev y ON x.device_id = y.device_id
  UNION
  SELECT x.account_id, y.account_id FROM accounts x JOIN accounts y ON x.postcode = y.postcode AND x.house_no = y.house_no
)
SELECT w.reason, l2.b AS suspect, count(DISTINCT w.account_id) AS listed_contacts
FROM watchlist w JOIN links l1 ON l1.a = w.account_id AND l1.a <> l1.b JOIN links l2 ON l2.a = l1.b AND l2.b <> l1.a
LEFT JOIN watchlist known ON known.account_id = l2.b
WHERE w.cleared_on IS NULL AND known.account_id IS NULL
  AND EXISTS (SELECT 1 FROM orders o WHERE o.seller_id = l2.b AND o.status = 'disputed' AND CAST(o.ordered_at AS DATE) > w.added_on)
GROUP BY w.reason, l2.b
