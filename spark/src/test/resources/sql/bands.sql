CREATE TEMP VIEW m AS SELECT 1 AS k, CAST(x AS DECIMAL(12, 2)) AS x FROM VALUES (100), (90), (89.99), (81), (0), (-90), (-100), (NULL) AS v(x);

-- Both edges of a ratio belong to it, zero is within any ratio of itself, and a negative amount is within none.
SELECT a.x, b.x FROM m a JOIN m b ON a.k = b.k AND b.x BETWEEN a.x * 0.9 AND a.x WHERE a.x <> b.x OR a.x <= 0;
--> 100 | 90
--> 90 | 89.99
--> 90 | 81
--> 89.99 | 81
--> 0 | 0

-- A filter that is derived through a chain of ratios keeps the row on its very edge.
SELECT min(c.x) FROM m a, m b, m c WHERE a.k = b.k AND b.k = c.k AND a.x >= 100 AND b.x >= a.x * 0.9 AND c.x >= b.x * 0.9;
--> 81

-- A negative ratio turns a bound round.
SELECT a.x, b.x FROM m a JOIN m b ON b.x <= a.x * -1 WHERE a.x >= 90;
--> 100 | -100
--> 90 | -90
--> 90 | -100

-- So does a negative divisor.
SELECT a.x, b.x FROM m a JOIN m b ON try_divide(b.x, a.x) BETWEEN 0.9 AND 0.99 AND b.x / a.x < 0.95 WHERE a.x < 0;
--> -100 | -90

-- NaN is above every number and within any distance of itself, and so is infinity of itself.
WITH d AS (SELECT 1 AS k, double(x) AS x FROM VALUES ('NaN'), ('Infinity'), ('-Infinity'), ('1') AS v(x))
SELECT a.x, b.x FROM d a JOIN d b ON a.k = b.k AND b.x BETWEEN a.x - 1 AND a.x + 1;
--> NaN | NaN
--> Infinity | Infinity
--> -Infinity | -Infinity
--> 1.0 | 1.0

-- A bound that would overflow when derived raises no error that the query itself does not.
WITH l AS (SELECT 1 AS k, 9223372036854775790 + id AS x FROM range(8))
SELECT count(*) FROM l a, l b, l c WHERE a.k = b.k AND b.k = c.k AND b.x <= a.x + 10 AND c.x <= b.x + 10 AND a.x <= 9223372036854775797;
--> 512

-- A row that joins nothing raises no error, however wild its values.
WITH l AS (SELECT id AS k, if(id = 3, 9223372036854775807, id) AS x FROM range(4))
SELECT count(*) FROM l a JOIN VALUES (0, 1), (1, 1), (2, 1) b(k, x) ON a.k = b.k AND b.x <= a.x + 1;
--> 3

-- A guard that spans tables is heeded before the division that it guards.
SELECT count(*) FROM range(3) a JOIN range(3) b ON a.id <> b.id AND 6 / (a.id - b.id) > 0;
--> 3

-- A row that does join raises its error.
SELECT count(*) FROM range(3) a JOIN range(3) b ON a.id % 2 = b.id % 2 AND 6 / (a.id - b.id) > 0;
--? error: DIVIDE_BY_ZERO

-- A month is not a fixed number of days.
WITH d AS (SELECT 1 AS k, date_add(DATE '2026-01-28', CAST(id AS INT)) AS day FROM range(70))
SELECT a.day, max(b.day) FROM d a JOIN d b ON a.k = b.k AND b.day BETWEEN a.day AND a.day + INTERVAL 1 MONTH
WHERE a.day IN (DATE '2026-01-31', DATE '2026-03-01') GROUP BY a.day;
--> 2026-01-31 | 2026-02-28
--> 2026-03-01 | 2026-04-01

SET TIME ZONE 'Europe/London';

-- Nor is a day 24 hours when the clocks go back.
WITH t AS (SELECT 1 AS k, timestamp_seconds(1792800000 + 1800 * id) AS ts FROM range(120))
SELECT max(unix_seconds(b.ts) - unix_seconds(a.ts)) DIV 3600, count(*)
FROM t a JOIN t b ON a.k = b.k AND b.ts > a.ts AND b.ts <= a.ts + INTERVAL 1 DAY;
--> 25 | 4680

SET spark.sql.ansi.enabled = false;

-- Without ANSI mode a sum wraps round, and the band wraps with it.
WITH i AS (SELECT 1 AS k, x FROM VALUES (2147483647), (-2147483648), (0) AS v(x))
SELECT a.x, b.x FROM i a JOIN i b ON a.k = b.k AND b.x >= a.x + 1 WHERE a.x > 0;
--> 2147483647 | 2147483647
--> 2147483647 | -2147483648
--> 2147483647 | 0

-- A factor so small that the column's limit is beyond every double filters nothing.
SELECT count(*) FROM range(-5, 5) a JOIN range(-5, 5) b ON a.id = b.id WHERE a.id * 1e-310 <= 5 AND b.id * 1e-310 >= -5;
--> 10
