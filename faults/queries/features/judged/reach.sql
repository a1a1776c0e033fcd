WITH RECURSIVE
hops AS (SELECT src, dst FROM transfers WHERE amount >= 900 AND src <> dst),
hubs AS (SELECT src FROM hops GROUP BY src HAVING count(*) > 4),
walks(start, account, length) AS (
    SELECT account, account, 0 FROM watchlist
    UNION SELECT start, dst, length + 1 FROM walks JOIN hops ON src = account
    WHERE length < 4 AND (account = start OR account NOT IN (FROM hubs)))
SELECT start, account, min(length) FROM walks WHERE account <> start GROUP BY ALL
