CREATE TEMP VIEW e AS SELECT id AS src, (id + 1) % 3 + id - id % 3 AS dst FROM range(0, 9, 1, 2);

CREATE TEMP VIEW paths AS SELECT a.src, b.dst, a.src + b.src AS weight FROM e a JOIN e b ON b.src = a.dst;

-- A view that joins is part of the block that uses it.
SELECT count(*), sum(weight) FROM paths p JOIN e c ON c.src = p.dst AND c.dst = p.src;
--> 9 | 72

-- A union is one input.
WITH both AS (SELECT src, dst FROM e UNION ALL SELECT dst, src FROM e)
SELECT count(*) FROM both a JOIN both b ON b.src = a.dst JOIN both c ON c.src = b.dst AND c.dst = a.src;
--> 18

-- An aggregate shuffles for itself, which is no round of joining.
SELECT sum(n) FROM (SELECT src % 2 AS k, count(*) AS n FROM e GROUP BY 1) g JOIN e ON e.dst = g.k;
--> 9

-- A block that needs another block's aggregate is a second round.
SELECT sum(n) FROM (SELECT src % 2 AS k, count(*) AS n FROM paths GROUP BY 1) g JOIN e ON e.dst = g.k;
--> 9
--? rounds: 2

-- Blocks side by side share a round.
SELECT count(*) FROM (SELECT src FROM paths UNION ALL SELECT a.src FROM e a JOIN e b USING (dst));
--> 18

-- The same table with its columns swapped is not mistaken for itself.
SELECT count(*) FROM e a JOIN (SELECT dst AS src, src AS dst FROM e) b ON b.src = a.dst AND b.dst = a.src;
--> 9

-- An exploded array is an input.
SELECT sum(x) FROM (SELECT explode(sequence(src, src + 1)) AS x FROM e) JOIN e ON x = dst;
--> 72

-- A filter may wait for a scalar subquery.
SELECT a.src FROM e a JOIN e b ON b.src = a.dst WHERE b.src = (SELECT max(dst) FROM e);
--> 7

-- So may a condition that spans tables.
SELECT a.src FROM e a JOIN e b ON b.src = a.dst AND a.src + b.src > (SELECT max(dst) + 5 FROM e);
--> 7
--> 8

-- An input that turns out to be empty empties the block.
SELECT count(*) FROM e a JOIN e b ON b.src = a.dst JOIN e c ON c.src = b.dst WHERE c.dst * c.dst = 2;
--> 0

-- An input that gives no column still multiplies.
SELECT sum(src) FROM e, range(4);
--> 144

-- A hint for one of Spark's joins is obeyed, and the rest is still a block.
SELECT /*+ BROADCAST(c) */ count(*) FROM e a JOIN e b ON b.src = a.dst JOIN e c ON c.src = b.dst AND c.dst = a.src;
--> 9
--? left to Spark: 1
--? plan: hint

-- Both uses of a WITH see the same draws.
WITH drawn AS (SELECT src, rand() AS r FROM e) SELECT count(*) FROM drawn a JOIN drawn b ON a.r = b.r;
--> 9

-- Rows that differ only in a filter's column do not travel as one.
WITH t AS (SELECT id % 2 AS k, id % 5 AS tag FROM range(0, 100, 1, 1))
SELECT count(*) FROM t a JOIN t b ON a.k = b.k WHERE a.tag = 0 AND b.tag < 3;
--> 600

-- A computed column may be far wider than those it is made of, and then a chunk of those becomes several.
WITH t AS (SELECT id, if(id % 5 = 0, NULL, repeat('x', 3000) || id) AS memo FROM range(0, 4000, 1, 1))
SELECT count(*), sum(a.id), sum(length(a.memo || b.memo)) FROM t a JOIN t b ON a.id = b.id + 1 WHERE a.id >= 1000 AND b.id < 3001;
--> 2002 | 4005001 | 7209600

CREATE TEMP VIEW guarded AS SELECT id % 3 AS tag, id % 3 AS x, id % 2 AS k FROM (SELECT max(id) AS id FROM range(6) GROUP BY id % 6);

-- The scan that serves two atoms never tests a condition of both on a row that neither one's guard lets through.
SELECT count(*) FROM guarded a JOIN guarded b ON a.k = b.k WHERE a.tag % 2 = 1 AND 6 / a.x > 1 AND b.tag > 1 AND 6 / b.x > 1;
--> 2

-- A block in a subquery may read a WITH that is computed once.
WITH least AS (SELECT * FROM e ORDER BY src LIMIT 2) SELECT src FROM least WHERE src IN (SELECT e.src FROM least JOIN e ON e.src = least.dst);
--> 1
--? left to Spark: 1

-- An endless recursion is read only as far as each LIMIT asks.
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
SELECT count(*) FROM (SELECT * FROM r LIMIT 3) x JOIN (SELECT * FROM r LIMIT 5) y USING (n);
--> 3

-- A key that needs a subquery is computed by its input, so that the join is no Cartesian product.
SELECT count(*) FROM range(100000) a JOIN range(100000) b ON a.id = b.id + (SELECT max(dst) FROM e);
--> 99992
--? plan: .key
