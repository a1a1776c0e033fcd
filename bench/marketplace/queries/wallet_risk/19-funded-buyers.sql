WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
)
SELECT s.src AS sponsor, count(DISTINCT s.dst) AS funded_buyers, sum(s.amount) AS funding
FROM sends s
WHERE EXISTS (SELECT 1 FROM orders o WHERE o.buyer_id = s.dst AND o.seller_id = s.src
              AND o.ordered_at > s.sent_at AND o.ordered_at < s.sent_at + INTERVAL 30 DAY)
  AND s.src NOT IN (SELECT account_id FROM watchlist WHERE cleared_on IS NOT NULL)
GROUP BY s.src
