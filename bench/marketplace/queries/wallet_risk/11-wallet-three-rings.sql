SELECT a.ledger, a.entry_no, a.from_handle, b.from_handle AS via_one, c.from_handle AS via_two, a.amount - c.amount AS leakage
FROM wallet_sends a JOIN wallet_sends b ON b.from_handle = a.to_handle
JOIN wallet_sends c ON c.from_handle = b.to_handle AND c.to_handle = a.from_handle
WHERE NOT (a.reversed OR b.reversed OR c.reversed) AND a.sent_at < b.sent_at AND b.sent_at < c.sent_at
  AND c.sent_at <= a.sent_at + INTERVAL 10 DAY AND b.amount <= a.amount AND c.amount <= b.amount
