-- A few wide rows, which an outer join adds to a large table.
SELECT t.id, m.id AS note, m.memo || m.memo AS text
FROM watchlist w
JOIN transfers t ON t.src = w.account AND t.amount >= 950
LEFT JOIN memos m ON m.account = t.dst
