WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), contact AS (
  SELECT buyer_id AS a, seller_id AS b FROM orders
  UNION SELECT seller_id, buyer_id FROM orders
  UNION SELECT src, dst FROM sends
  UNION SELECT dst, src FROM sends
), listed AS (SELECT account_id, max(severity) AS severity FROM watchlist WHERE cleared_on IS NULL GROUP BY account_id)
SELECT m.handle, count(*) AS listed_pairs, max(x.severity + y.severity) AS worst_pair
FROM listed x JOIN contact c1 ON c1.a = x.account_id JOIN contact c2 ON c2.a = c1.b
JOIN listed y ON y.account_id = c2.b AND y.account_id > x.account_id
JOIN accounts m ON m.account_id = c1.b AND m.tier <> 'pro'
GROUP BY m.handle
