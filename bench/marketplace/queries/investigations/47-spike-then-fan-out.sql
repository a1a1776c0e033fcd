WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), daily AS (
  SELECT seller_id, CAST(ordered_at AS DATE) AS sale_day, sum(amount) AS takings, max(ordered_at) AS last_sale
  FROM orders WHERE status = 'completed' GROUP BY seller_id, CAST(ordered_at AS DATE)
), hist AS (
  SELECT d.*, max(takings) OVER (PARTITION BY seller_id ORDER BY sale_day ROWS BETWEEN 5 PRECEDING AND 1 PRECEDING) AS recent_best FROM daily d
)
SELECT h.seller_id, h.sale_day, h.takings, count(DISTINCT s.dst) AS recipients, sum(s.amount) AS sent_out
FROM hist h JOIN sends s ON s.src = h.seller_id AND s.sent_at > h.last_sale AND s.sent_at <= h.last_sale + INTERVAL 7 DAY
WHERE h.takings > 3 * h.recent_best
GROUP BY h.seller_id, h.sale_day, h.takings HAVING count(DISTINCT s.dst) >= 2
