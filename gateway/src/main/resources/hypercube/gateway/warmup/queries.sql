WITH picked AS (SELECT id, parent, grade FROM things WHERE grade IN ('G${round}', 'G19') AND NOT flag AND score > 0.2)
SELECT p.grade, e.kind, count(*), count(DISTINCT e.b), sum(e.d * e.n) AS total, round(avg(e.d), 2), max(e.t)
FROM events e JOIN picked p ON e.a = p.id LEFT JOIN things o ON o.id = e.b AND o.day < CAST(e.t AS DATE)
WHERE e.t >= TIMESTAMP_NTZ '2020-01-10 00:00:00' + INTERVAL ${round} DAY AND coalesce(o.grade, '') NOT LIKE '%7'
GROUP BY p.grade, e.kind HAVING count(*) > 1 ORDER BY total DESC LIMIT 100;

SELECT x.id, y.id AS second, z.id AS third, x.d
FROM events x JOIN events y ON y.a = x.b AND y.t > x.t AND y.t <= x.t + INTERVAL 2${round} DAY
JOIN events z ON z.a = y.b AND z.b = x.a AND z.t > y.t
WHERE y.d BETWEEN x.d * 0.5 AND x.d AND abs(z.d - y.d) <= 5000 AND x.a <> x.b AND x.n > ${round};

WITH ranked AS (
  SELECT *, row_number() OVER w AS place, lag(t) OVER w AS earlier,
         sum(d) OVER (PARTITION BY a ORDER BY t RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW) AS recent
  FROM events WHERE kind <> 'p' AND n > 5${round} WINDOW w AS (PARTITION BY a ORDER BY t, id))
SELECT r.id, r.recent, upper(s.grade) || '/' || substr(r.code, 8, 4) AS label,
       CASE WHEN s.score IS NULL THEN 0 ELSE datediff(CAST(r.t AS DATE), s.day) END AS age
FROM ranked r JOIN things s ON s.id = r.b WHERE r.place > 1 AND r.t < r.earlier + INTERVAL 2 HOURS AND s.flag;

SELECT e.id, e.code, e.d FROM events e
WHERE e.n < 2${round} AND (e.kind = 'qq' OR hour(e.t) < 6) AND e.a IN (SELECT id FROM things WHERE grade = 'G${round}')
  AND EXISTS (SELECT 1 FROM events o WHERE o.a = e.b AND o.t BETWEEN e.t AND e.t + INTERVAL 3 DAY)
  AND NOT EXISTS (SELECT 1 FROM events o WHERE o.a = e.b AND o.b = e.a AND o.code = e.code);

WITH sides AS (
  SELECT a AS id, code, CAST(t AS DATE) AS day, n, d FROM events WHERE d > 9${round}00
  UNION ALL
  SELECT b, code, CAST(t AS DATE), -n, d FROM events WHERE d > 9${round}00),
daily AS (
  SELECT s.parent, e.day, sum(e.n) AS net, sum(CASE WHEN e.n > 0 THEN e.d ELSE 0 END) AS bought, count(*) AS times
  FROM sides e JOIN things s USING (id) WHERE s.score < 0.5 GROUP BY s.parent, e.day)
SELECT x.parent, x.day, x.bought / nullif(y.times, 0) AS ratio
FROM daily x JOIN daily y ON x.parent = y.parent AND y.day BETWEEN date_add(x.day, 1) AND date_add(x.day, 5)
WHERE x.net > 0 AND y.net < 0;

SELECT DISTINCT least(x.a, y.a) AS low, greatest(x.a, y.a) AS high, p.grade
FROM events x JOIN events y ON x.b = y.b AND x.a < y.a AND y.t BETWEEN x.t - INTERVAL 9 HOUR AND x.t + INTERVAL 9 HOUR
JOIN things p ON p.id = x.a JOIN things q ON q.id = y.a
JOIN (VALUES ('p', 1), ('qq', ${round})) AS listed(kind, tier) ON listed.kind = x.kind
WHERE p.grade = q.grade AND x.n * listed.tier > 100;

WITH usual AS (SELECT code, avg(d) AS mean, stddev(d) AS spread, min(t) AS opened FROM events WHERE n > ${round} GROUP BY code)
SELECT date_trunc('week', e.t) AS week, s.grade, count(*) FILTER (WHERE e.kind IS NULL) AS unknown, max(e.d - u.mean)
FROM events e JOIN usual u ON u.code = e.code JOIN things s ON s.id = e.b
WHERE e.d > u.mean + 1.6 * u.spread AND e.t > u.opened AND s.score > (SELECT avg(score) FROM things)
GROUP BY ALL;

SELECT w.a, z.b, count(*) AS paths, min(z.t) AS first
FROM events w JOIN events x ON x.a = w.b AND x.t > w.t JOIN events y ON y.a = x.b AND y.t > x.t
JOIN events z ON z.a = y.b AND z.t > y.t AND z.t < w.t + INTERVAL 30 DAY JOIN things s ON s.id = w.a
WHERE s.flag AND w.d > 9${round}00 AND x.d > 5000 AND y.kind IN ('p', 'qq') AND z.n < 300 GROUP BY w.a, z.b
