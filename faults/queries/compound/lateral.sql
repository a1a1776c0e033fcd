-- A join inside LATERAL: for each watched account, the two-hop paths that leave it.
SELECT w.account, w.batch AS list, paths.found, paths.arrived
FROM watchlist w,
LATERAL (SELECT count(*) AS found, sum(t2.amount) AS arrived
         FROM transfers t1
         JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second
         WHERE t1.src = w.account) paths
