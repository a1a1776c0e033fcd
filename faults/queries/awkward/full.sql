-- A full join of two blocks, with keys that are missing on either side.
SELECT trips.batch, paid.list, count(*) AS pairs, sum(trips.amount) AS returned, sum(paid.amount) AS watched
FROM (SELECT t1.src, t1.batch, t2.amount
      FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst AND t2.dst = t1.src WHERE t1.amount >= 950) trips
FULL JOIN (SELECT t.dst, w.batch AS list, t.amount FROM watchlist w JOIN transfers t ON t.src = w.account) paid
  ON paid.dst = trips.src
GROUP BY trips.batch, paid.list
