CREATE TEMP VIEW t AS SELECT CAST(id + 1 AS INT) AS src, CAST((id + 1) % 3 + 1 AS INT) AS dst, 100 * id + 100 AS amount FROM range(3);

-- A join inside an inner LATERAL is part of the block around it.
SELECT t.src, l.amount FROM t JOIN LATERAL (SELECT b.amount FROM t a JOIN t b ON b.src = a.dst WHERE a.src = t.dst) l;
--> 1 | 300
--> 2 | 100
--> 3 | 200

-- Spark's nested loop reads the block inside an outer LATERAL twice, but the block's rows move once.
SELECT t.src, l.amount FROM t LEFT JOIN LATERAL (SELECT b.amount FROM t a JOIN t b ON b.src = a.dst WHERE a.amount < t.amount) l;
--> 1 | NULL
--> 2 | 200
--> 3 | 200
--> 3 | 300
--? left to Spark: 1

-- NOT IN over two columns is such a loop too, and Spark makes it only after the block has been recognised.
SELECT src FROM t WHERE (nullif(src, 0), nullif(amount, 0)) NOT IN (SELECT a.src, b.amount FROM t a JOIN t b ON b.src = a.dst);
--> 1
--> 2
--> 3
--? left to Spark: 1

-- A block that counts for a LATERAL feeds the block around it.
SELECT t.src, l.paths FROM t JOIN LATERAL (SELECT count(*) AS paths FROM t a JOIN t b ON b.src > a.dst) l ON l.paths > t.src;
--> 1 | 3
--> 2 | 3
--? rounds: 2

-- An input may hold a correlated subquery that needs the distinct values of that input.
SELECT o.src FROM t o JOIN t b ON b.src = o.dst WHERE o.dst IN (SELECT max(dst) FROM t x WHERE x.amount >= o.amount);
--> 2
--> 3
--? left to Spark: 3

-- A LIMIT counts the rows that match the outer row, also where the equality is with an expression.
SELECT t.src, l.dst FROM t JOIN LATERAL (SELECT u.dst FROM t u WHERE u.amount = t.src * 100 ORDER BY u.dst LIMIT 1) l;
--> 1 | 2
--> 2 | 3
--> 3 | 1
--? rounds: 2

-- And where two columns must equal one.
SELECT t.src, l.n FROM t JOIN LATERAL (
  SELECT n FROM VALUES (1, 2, 10), (2, 1, 20), (1, 1, 30) AS v(p, q, n) WHERE p = t.src AND q = t.src ORDER BY n LIMIT 1) l;
--> 1 | 30
--? rounds: 2

-- A subquery that Spark turns into a join does not come between a LIMIT and its sort.
SELECT src, (SELECT max(amount) FROM t b WHERE b.src = x.src), dst IN (SELECT src FROM t)
FROM (SELECT p.* FROM t p JOIN t q ON p.dst = q.src ORDER BY p.amount DESC LIMIT 1) x;
--> 3 | 300 | true
--? left to Spark: 2

-- Outer rows that are computed once for a correlated subquery are computed without their unread columns.
SELECT src, (SELECT max(b.src) FROM t b WHERE b.src <= x.src)
FROM (SELECT src, CAST('no' || src AS INT) AS bad, row_number() OVER (ORDER BY src) AS n FROM t) x WHERE n < 2;
--> 1 | 1
--? left to Spark: 1

-- A LIMIT that a correlated subquery reads twice, through another WITH, has all the columns that either reader needs.
SELECT src, (WITH p AS (SELECT * FROM t ORDER BY amount LIMIT 3), q AS (SELECT * FROM p)
             SELECT max(x.amount + y.dst) FROM q x JOIN q y ON x.src = y.src WHERE x.src = o.src) FROM t o;
--> 1 | 102
--> 2 | 203
--> 3 | 301
--? left to Spark: 1

-- A WITH that is computed once may lie among the outer rows of a correlated subquery.
SELECT src, (SELECT min(u.dst) FROM t u WHERE u.amount < o.amount)
FROM (WITH top AS (SELECT * FROM t ORDER BY amount LIMIT 2) SELECT * FROM top WHERE src > (SELECT min(src) FROM top)) o;
--> 2 | 2
--? left to Spark: 1
