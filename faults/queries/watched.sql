-- All four tables, from a short list; the result has duplicate rows.
SELECT w.account, w.batch AS list, l.batch AS limits, t2.src AS via
FROM watchlist w
JOIN accounts a ON a.account = w.account
JOIN limits l ON l.region = a.region
JOIN transfers t1 ON t1.src = w.account AND t1.amount >= l.smallest
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
