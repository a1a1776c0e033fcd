CREATE TEMP VIEW t AS SELECT * FROM VALUES (1, 2, 100), (2, 3, 200), (3, 1, 300) AS v(src, dst, amount);

-- A column that an input gives twice comes out twice.
SELECT * FROM (SELECT src, t.* FROM t) a JOIN t b ON b.src = a.dst;
--> 1 | 1 | 2 | 100 | 2 | 3 | 200
--> 2 | 2 | 3 | 200 | 3 | 1 | 300
--> 3 | 3 | 1 | 300 | 1 | 2 | 100

-- A condition that waits for a subquery leaves the columns as they were.
SELECT * FROM t a JOIN (SELECT amount, src FROM t) b ON b.src = a.dst AND a.amount + b.amount > (SELECT max(amount) + 100 FROM t)
UNION ALL SELECT 0, 0, 0, 0, 0;
--> 2 | 3 | 200 | 300 | 3
--> 0 | 0 | 0 | 0 | 0

CREATE TEMP VIEW stored AS SELECT CAST(id + 1 AS INT) AS src, CAST((id + 1) % 3 + 1 AS INT) AS dst, 100 * id + 100 AS amount FROM range(3);

-- Nor does such a condition add the column that it reads.
SELECT * FROM (SELECT a.src, a.amount + b.amount AS total FROM stored a JOIN stored b ON b.src = a.dst AND a.dst + b.dst > (SELECT max(src) + 1 FROM t)) p
JOIN stored c ON c.src = p.src UNION ALL SELECT 0, 0, 0, 0, 0;
--> 1 | 300 | 1 | 2 | 100
--> 0 | 0 | 0 | 0 | 0

CREATE TEMP VIEW f AS SELECT id, if(id = 1, .1D, .3D) AS x, if(id > 0, .2D, 0) AS y, if(id = 1, .3D, .1D) AS z FROM range(1, 3);

-- Floating sums in another order are other keys.
SELECT a.id, b.id FROM f a JOIN f b ON a.x + a.y + a.z = b.z + b.y + b.x;
--> 1 | 2
--> 2 | 1

CREATE TEMP VIEW g AS SELECT max(id) AS id, max(x) AS x, max(y) AS y, max(z) AS z FROM f GROUP BY id % 2;

-- So they are where both are computed from the columns of one source.
SELECT a.id, b.id FROM g a JOIN g b ON a.x + a.y + a.z = b.z + b.y + b.x;
--> 1 | 2
--> 2 | 1

-- They are other filters too.
SELECT a.id, b.id FROM g a JOIN g b ON a.y = b.y WHERE a.x + a.y + a.z > .6D AND b.z + b.y + b.x > .6D;
--> 1 | 2

-- And inputs that differ only in that order are other inputs.
SELECT a.id, b.id FROM (SELECT id, max(x + y + z) AS s FROM g GROUP BY id) a JOIN (SELECT id, max(z + y + x) AS s FROM g GROUP BY id) b ON a.s = b.s;
--> 1 | 2
--> 2 | 1

-- Zeros of two signs are equal, but are not one constant.
SELECT CAST(p AS STRING), CAST(q AS STRING) FROM (SELECT id, id * 0.0D AS p FROM g) a JOIN (SELECT id, id * -0.0D AS q FROM g) b ON a.id = b.id AND p = q;
--> 0.0 | -0.0
--> 0.0 | -0.0

-- Nor are two arrays that hold them.
SELECT a.id FROM g a JOIN g b ON a.id = b.id WHERE array_contains(array(0.0D, 1), a.x * 10) AND array_contains(array(-0.0D, 1), b.x * 10);
--> 1

-- Spark does not take one floating sum for another either.
SELECT x + y + z, z + y + x FROM g WHERE id = 1;
--> 0.6000000000000001 | 0.6
--? rounds: 0
