CREATE TEMP VIEW a AS SELECT id, if(id < 2, 'n', 's') AS kind, if(id < 2, CAST(id + 10 AS STRING), 'abc') AS ref, 2 - id AS parts FROM range(3);

CREATE TEMP VIEW k AS SELECT if(id = 0, 'n', 's') AS kind, if(id = 0, 'num', 'text') AS name FROM range(2);

CREATE TEMP VIEW b AS SELECT id, 10 * id AS amount FROM range(10, 13);

-- A key that cannot be computed for a row that an earlier join removes leaves its join to Spark.
SELECT a.id, b.id FROM a JOIN k ON k.kind = a.kind AND k.name = 'num' JOIN b ON b.id = CAST(a.ref AS BIGINT);
--> 0 | 10
--> 1 | 11
--? left to Spark: 1
--? plan: raised an error

-- The same under an aggregate that the join would have added up.
SELECT count(*), sum(b.amount) FROM a JOIN k ON k.kind = a.kind AND k.name = 'num' JOIN b ON b.id = CAST(a.ref AS BIGINT);
--> 2 | 210
--? left to Spark: 1

-- Such a key costs nothing while no row makes it fail.
SELECT a.id, b.id FROM a JOIN k ON k.kind = a.kind JOIN b ON b.id = CAST(a.ref AS BIGINT) WHERE a.id < 2;
--> 0 | 10
--> 1 | 11

-- With no join to remove the row, it is an error.
SELECT a.id, b.id FROM a JOIN k ON k.kind = a.kind JOIN b ON b.id = CAST(a.ref AS BIGINT);
--? error: CAST_INVALID_INPUT

CREATE TEMP VIEW many AS SELECT if(id < 400, 'n', 'x') AS kind, id FROM range(500);

-- A condition's error counts only for a tuple that meets all the other conditions, in whatever order the cell joins.
SELECT count(*) FROM a JOIN many m ON m.kind = a.kind AND m.id + a.id <> 1000 JOIN b ON b.id = a.id + 10 AND b.amount % a.parts = 0;
--> 800

-- For such a tuple it is an error.
SELECT count(*) FROM a JOIN k ON k.kind = a.kind JOIN b ON b.id = a.id + 10 AND b.amount % a.parts = 0;
--? error: BY_ZERO

-- A condition that waits for a subquery still guards those of later joins.
SELECT count(*) FROM a JOIN k ON k.kind = a.kind AND length(k.name) + a.id < (SELECT max(id) - 6 FROM b)
JOIN b ON b.id = a.id + 10 AND b.amount % a.parts = 0;
--> 2

-- So it does within one join, and for a condition that is also a bound.
SELECT count(*) FROM a JOIN b ON b.id = a.id + 10 AND b.id - a.parts < (SELECT max(id) FROM b) AND b.amount / a.parts > 1;
--> 2

-- Spark computes a column of an input only for the rows that find a partner.
SELECT x.second FROM (SELECT kind, list[1] AS second FROM (SELECT kind, sequence(0, parts) AS list FROM a DISTRIBUTE BY id)) x
JOIN k ON k.kind = x.kind AND k.name = 'num';
--> 1
--> 1
--? rounds: 0
--? left to Spark: 1

-- A WITH that is computed once for all its readers is not computed for rows that none of them wants.
WITH totals AS (SELECT kind, sum(CAST(ref AS DOUBLE)) AS total FROM a GROUP BY kind)
SELECT x.total FROM totals x JOIN totals y ON x.total = y.total WHERE x.kind = 'n' AND y.kind = 'n';
--> 21.0

-- A test for null guards a filter also where the two read different expressions.
SELECT a.id FROM (SELECT id, max(ref) AS ref FROM a GROUP BY id) a JOIN b ON b.id = a.id + 10
WHERE try_to_number(ref, '99') IS NOT NULL AND CAST(ref AS INT) > 10;
--> 1

-- A part that a condition has twice, as BETWEEN makes it, is not computed before its guard.
SELECT count(*) FROM a JOIN b ON b.id = a.id + 10 AND (b.id > 11 OR a.parts <> 0 AND b.amount / a.parts BETWEEN 0 AND 60);
--> 2

-- A join that is left to Spark gains no filter on its key that Spark would not have inferred.
WITH found AS (SELECT b.id FROM a JOIN k ON k.kind = a.kind AND k.name = 'num' JOIN b ON b.id = CAST(a.ref AS BIGINT))
SELECT x.id FROM found x JOIN found y ON x.id = y.id AND x.id <> y.id + (SELECT count(*) FROM k);
--> 10
--> 11
--? left to Spark: 2
