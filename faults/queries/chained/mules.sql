-- Appends add accounts to it, and deletions take some away.
SELECT a.account, count(*) AS chains
FROM accounts a
JOIN transfers t1 ON t1.src = a.account AND t1.amount >= 950
JOIN transfers t2 ON t2.src = t1.dst AND t2.amount >= 900
GROUP BY a.account
