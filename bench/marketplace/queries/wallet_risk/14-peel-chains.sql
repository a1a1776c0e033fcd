WITH w AS (SELECT from_handle, to_handle, amount, sent_at FROM wallet_sends WHERE reversed = false AND amount > 50)
SELECT a.from_handle AS origin, coalesce(d.to_handle, 'external') AS destination, a.amount AS amount_in, d.amount AS amount_out, d.sent_at
FROM w a
JOIN w b ON b.from_handle = a.to_handle AND b.amount < a.amount AND b.amount >= a.amount * 0.8
JOIN w c ON c.from_handle = b.to_handle AND c.amount < b.amount AND c.amount >= b.amount * 0.8
JOIN w d ON d.from_handle = c.to_handle AND d.amount < c.amount AND d.amount >= c.amount * 0.8
WHERE b.sent_at > a.sent_at AND c.sent_at > b.sent_at AND d.sent_at > c.sent_at AND d.sent_at < a.sent_at + INTERVAL 20 DAY
