CREATE TEMP VIEW e AS SELECT * FROM VALUES (1, 2), (2, 3), (3, 1), (3, 1), (1, 3), (3, 4), (2, 4), (1, 4), (5, 5), (NULL, 1) AS v(src, dst);

-- A triangle comes once for each rotation and each duplicate, and a loop is a triangle too.
SELECT a.src, b.src, c.src FROM e a JOIN e b ON b.src = a.dst JOIN e c ON c.src = b.dst AND c.dst = a.src;
--> 1 | 2 | 3
--> 1 | 2 | 3
--> 2 | 3 | 1
--> 2 | 3 | 1
--> 3 | 1 | 2
--> 3 | 1 | 2
--> 5 | 5 | 5

-- Two tables are a block as well.
SELECT a.src, b.dst FROM e a JOIN e b ON b.src = a.dst WHERE a.dst = 2;
--> 1 | 3
--> 1 | 4

-- A chain, written with commas.
SELECT count(*) FROM e a, e b, e c WHERE a.dst = b.src AND b.dst = c.src AND a.src = 2;
--> 6

-- A star multiplies the rows of its centre.
SELECT dst, count(*) FROM e a JOIN e b USING (dst) JOIN e c USING (dst) GROUP BY dst;
--> 1 | 27
--> 2 | 1
--> 3 | 8
--> 4 | 27
--> 5 | 1

-- A clique of four.
SELECT ab.src, ab.dst, cd.src, cd.dst FROM e ab, e ac, e ad, e bc, e bd, e cd
WHERE ab.src = ac.src AND ab.src = ad.src AND ab.dst = bc.src AND ab.dst = bd.src
  AND ac.dst = bc.dst AND ac.dst = cd.src AND ad.dst = bd.dst AND ad.dst = cd.dst;
--> 1 | 2 | 3 | 4
--> 5 | 5 | 5 | 5

-- Parts that nothing connects are multiplied, in the same round.
SELECT count(*) FROM e a JOIN e b ON a.src = b.src CROSS JOIN e c;
--> 230

-- A join with no equality at all.
SELECT count(*) FROM e a JOIN e b ON a.src > b.dst + 2;
--> 4
