-- Money followed from the largest payments. Each frontier is a block that reads the one before.
WITH one AS (SELECT src, dst, min(second) AS second FROM transfers WHERE amount >= 996 + :n GROUP BY src, dst),
two AS (
  SELECT f.src, t.dst, min(t.second) AS second
  FROM one f JOIN transfers t ON t.src = f.dst AND t.second BETWEEN f.second AND f.second + 864000 GROUP BY f.src, t.dst)
SELECT f.src, t.dst, min(t.second) AS second
FROM two f JOIN transfers t ON t.src = f.dst AND t.second BETWEEN f.second AND f.second + 864000 GROUP BY f.src, t.dst
