CREATE TEMP VIEW paid AS SELECT k, g, CAST(d AS DECIMAL(18, 2)) AS d, CAST(d AS DOUBLE) AS f, CAST(k - 3 AS TINYINT) AS t, n
FROM VALUES (1, 'a', '9999999999999999.99', 9000000000000000000), (1, 'a', '9999999999999999.99', NULL), (1, '', '-0.01', -7),
  (2, NULL, NULL, NULL), (2, 'b', NULL, 1), (2, 'b', '1.50', 2) AS v(k, g, d, n);

CREATE TEMP VIEW thrice AS SELECT CAST(id % 2 + 1 AS INT) AS k FROM range(6);

-- A sum may have more digits than a word, and is null only where all its terms are.
SELECT g, count(*), sum(d), sum(t) FROM paid JOIN thrice USING (k) GROUP BY g;
--> a | 6 | 59999999999999999.94 | -12
-->  | 3 | -0.03 | -6
--> NULL | 3 | NULL | -3
--> b | 6 | 4.5 | -6

-- A column may be summed, and also be grouped by, counted and tested.
SELECT t, sum(t), count(d), sum(n) FILTER (WHERE n < 2), sum(DISTINCT t) FROM paid JOIN thrice USING (k) GROUP BY t;
--> -2 | -18 | 9 | -21 | -2
--> -1 | -9 | 3 | 3 | -1

-- The sum has the type that Spark gives it.
SELECT typeof(s), s FROM (SELECT sum(small) AS s FROM (SELECT k, CAST(t AS DECIMAL(3, 1)) AS small FROM paid) JOIN thrice USING (k));
--> decimal(13,1) | -27

-- A sum of integers overflows as it does in Spark.
SELECT sum(n) FROM paid JOIN thrice USING (k);
--? error: overflow

-- Unless it is only tried.
SELECT k, try_sum(n) FROM paid JOIN thrice USING (k) GROUP BY k;
--> 1 | NULL
--> 2 | 9

-- The sum of no tuples is null.
SELECT count(*), sum(d) FROM paid JOIN thrice ON paid.k = thrice.k + 1 AND paid.t > thrice.k;
--> 0 | NULL

-- Floating sums and averages see every tuple.
SELECT sum(f), avg(n), sum(n) FROM paid JOIN thrice USING (k) WHERE k = 2;
--> 4.5 | 1.5 | 9

-- Long rings are counted without being listed, also where their keys are strings.
WITH e AS (SELECT concat('a', id DIV 8) AS s, concat('a', id % 8) AS d FROM range(64))
SELECT count(*) FROM e a JOIN e b ON b.s = a.d JOIN e c ON c.s = b.d JOIN e f ON f.s = c.d JOIN e g ON g.s = f.d
JOIN e h ON h.s = g.d AND h.d = a.s;
--> 262144
