CREATE TEMP VIEW e AS SELECT * FROM VALUES (1, 2), (2, 1), (2, 3), (4, 5), (5, 4) AS v(src, dst);

CREATE TEMP VIEW named AS SELECT * FROM VALUES (1, 'one'), (3, 'three'), (NULL, 'nobody') AS v(id, name);

CREATE TEMP VIEW mutual AS SELECT a.src FROM e a JOIN e b ON b.src = a.dst AND b.dst = a.src;

-- An outer join after a block is Spark's, and EXPLAIN says so.
SELECT src, name FROM mutual LEFT JOIN named ON id = src;
--> 1 | one
--> 2 | NULL
--> 4 | NULL
--> 5 | NULL
--? left to Spark: 1
--? plan: outer

-- A block on the side that may be missing.
SELECT name, src FROM named FULL JOIN mutual ON id = src WHERE src IS NULL OR src < 3;
--> one | 1
--> three | NULL
--> nobody | NULL
--> NULL | 2
--? left to Spark: 1

-- An outer join inside an input keeps its NULLs.
SELECT b.src, name FROM e a LEFT JOIN named ON id = a.src JOIN e b ON b.src = a.dst AND b.dst = a.src AND b.src < 3;
--> 2 | one
--> 1 | NULL
--? left to Spark: 1

-- A semi join.
SELECT name FROM named WHERE id IN (SELECT src FROM mutual);
--> one
--? left to Spark: 1
--? plan: semi

-- An anti join.
SELECT name FROM named WHERE NOT EXISTS (SELECT 1 FROM mutual WHERE src = id);
--> three
--> nobody
--? left to Spark: 1
--? plan: anti

-- Sorting samples its input, which must not run the join twice.
SELECT src FROM mutual ORDER BY src DESC;
--> 5
--> 4
--> 2
--> 1

-- A window over a block.
SELECT src, lag(src) OVER (ORDER BY src) FROM mutual WHERE src > 2;
--> 4 | NULL
--> 5 | 4

-- A block in a scalar subquery.
SELECT (SELECT sum(src) FROM mutual);
--> 12

-- A query without a join has no round.
SELECT count(*) FROM e;
--> 5
--? rounds: 0

-- A block inside a correlated subquery, whose count is zero where nothing matches.
SELECT id, (SELECT count(*) FROM mutual WHERE src = id) FROM named;
--> 1 | 1
--> 3 | 0
--> NULL | 0
--? left to Spark: 1

-- Counts of every kind over one block.
SELECT count(*) FILTER (WHERE a.src > 1), count(nullif(a.src, 1), nullif(b.dst, 3)), count(DISTINCT a.src), count(DISTINCT b.src), max(b.dst)
FROM e a JOIN e b ON a.src = b.src;
--> 6 | 4 | 4 | 4 | 5

-- Grouping sets.
SELECT a.src, count(*) FROM e a JOIN e b ON a.src = b.src WHERE a.src < 3 GROUP BY ROLLUP (a.src);
--> 1 | 1
--> 2 | 4
--> NULL | 5

-- A recursive query, each step of which is a join.
WITH RECURSIVE reached(node, steps) AS (
  SELECT 1, 0 UNION ALL SELECT dst, steps + 1 FROM reached JOIN e ON src = node WHERE steps < 2)
SELECT * FROM reached;
--> 1 | 0
--> 2 | 1
--> 1 | 2
--> 3 | 2

-- An outer join without an equality reads one side twice, but the block's rows move once.
SELECT id, src FROM named FULL JOIN mutual ON id > src + 1 WHERE src IS NULL OR src = 1;
--> 1 | NULL
--> 3 | 1
--> NULL | NULL
--? left to Spark: 1

-- A subquery under an OR is a join of yet another kind.
SELECT name FROM named WHERE id IN (SELECT src FROM mutual) OR id IS NULL;
--> one
--> nobody
--? left to Spark: 1
--? plan: existence

-- An input is optimised a second time, and its EXISTS keeps the columns that it compares.
SELECT a.src FROM e a JOIN e b ON b.src = a.dst AND b.dst = a.src
WHERE EXISTS (SELECT 1 FROM (SELECT src, max(dst) AS last FROM e GROUP BY GROUPING SETS ((src), (src, dst))) g
              WHERE g.src = a.src AND g.last <> a.dst);
--> 2
--? left to Spark: 1

-- Spark expects no rows from an OFFSET, which must not make it drop the LIMIT above.
SELECT count(*) FROM (
  SELECT 1 FROM range(5) small
  FULL JOIN (SELECT id FROM range(3000000) WHERE id % 7 > 0 ORDER BY hash(id) LIMIT 24 OFFSET 2) slow ON slow.id = small.id
  LIMIT 7);
--> 7
--? left to Spark: 1
--? rounds: 0
