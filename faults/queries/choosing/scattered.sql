-- Chance decides a shuffle after a join.
SELECT CAST(sum(paths) AS BIGINT) AS paths, CAST(sum(ids) AS BIGINT) AS ids
FROM (SELECT floor(random() * 100000) AS salt, count(*) AS paths, sum(t1.id % 1009 + t2.id % 997) AS ids
      FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst
      WHERE t2.amount > 800
      GROUP BY 1) salted
