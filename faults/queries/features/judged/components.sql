WITH RECURSIVE
hops AS (SELECT src, dst FROM transfers WHERE amount >= 985 AND src <> dst),
links AS (FROM hops UNION SELECT dst, src FROM hops),
labels(account, label) AS (
    SELECT src, src FROM links
    UNION SELECT dst, label FROM labels JOIN links ON src = account WHERE label < dst)
SELECT account, min(label) FROM labels GROUP BY account
