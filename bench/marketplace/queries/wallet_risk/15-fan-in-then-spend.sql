WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), inflow AS (
  SELECT dst, CAST(sent_at AS DATE) AS in_day, count(DISTINCT src) AS senders, sum(amount) AS received, max(sent_at) AS last_in
  FROM sends GROUP BY dst, CAST(sent_at AS DATE) HAVING count(DISTINCT src) >= 3
)
SELECT i.dst AS collector, i.in_day, i.senders, i.received, count(o.order_id) AS purchases, coalesce(sum(o.amount), 0) AS spent
FROM inflow i LEFT JOIN orders o ON o.buyer_id = i.dst AND o.ordered_at > i.last_in AND o.ordered_at <= i.last_in + INTERVAL 36 HOUR
GROUP BY i.dst, i.in_day, i.senders, i.received
