-- `earlier` is the result of the night before.
SELECT coalesce(m.account, e.account), coalesce(m.chains, e.chains),
       CASE WHEN e.account IS NULL THEN 'new' WHEN m.account IS NULL THEN 'gone' ELSE 'continuing' END
FROM results('ada/mules') m FULL JOIN earlier e ON e.account = m.account
