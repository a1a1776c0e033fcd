WITH sends AS (
  SELECT f.account_id AS src, t.account_id AS dst, w.amount, w.sent_at
  FROM wallet_sends w
  JOIN accounts f ON f.handle = w.from_handle
  JOIN accounts t ON t.handle = w.to_handle
  WHERE NOT w.reversed
), events AS (
  SELECT seller_id AS account_id, ordered_at AS ts, amount AS credit, 0 AS debit FROM orders WHERE status = 'completed' AND amount IS NOT NULL
  UNION ALL
  SELECT src, sent_at, 0, amount FROM sends
), moments AS (SELECT account_id, ts, sum(credit) AS credit, sum(debit) AS debit FROM events GROUP BY account_id, ts),
seq AS (
  SELECT account_id, ts, debit, lag(ts) OVER (PARTITION BY account_id ORDER BY ts) AS prev_ts,
    lag(credit) OVER (PARTITION BY account_id ORDER BY ts) AS prev_credit FROM moments
)
SELECT account_id, count(*) AS quick_exits, sum(debit) AS sent_on FROM seq
WHERE prev_credit > 0 AND debit BETWEEN 0.85 * prev_credit AND prev_credit AND ts <= prev_ts + INTERVAL 24 HOUR
GROUP BY account_id
