WITH RECURSIVE
hops AS (SELECT src, dst, second FROM transfers WHERE amount >= 850 AND src <> dst),
walks(start, account, arrival, length) AS (
    SELECT account, account, -1::BIGINT, 0 FROM watchlist
    UNION SELECT start, dst, second, length + 1 FROM walks JOIN hops ON src = account AND second > arrival
    WHERE length < 4)
SELECT start, account, min(length) FROM walks WHERE account <> start GROUP BY ALL
