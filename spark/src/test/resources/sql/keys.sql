CREATE TEMP VIEW n AS SELECT * FROM VALUES (1, 1), (1, NULL), (NULL, NULL), (0, 2) AS v(a, b);

-- NULL equals nothing.
SELECT count(*) FROM n x JOIN n y ON x.b = y.b;
--> 2

-- A null-safe key matches NULL with NULL, and not with zero.
SELECT x.a, y.b FROM n x JOIN n y ON x.a <=> y.b;
--> 1 | 1
--> 1 | 1
--> NULL | NULL
--> NULL | NULL

-- One plain equality keeps NULL out of a variable whose other links are null-safe.
SELECT count(*) FROM n x JOIN n y ON x.b <=> y.b JOIN n z ON z.b = y.b;
--> 2

-- A composite key.
SELECT count(*) FROM n x JOIN n y ON x.a = y.a AND x.b <=> y.b;
--> 3

-- Two columns of one table in one variable must equal each other.
SELECT x.a, y.a, y.b FROM n x JOIN n y ON x.b = y.a AND x.b = y.b;
--> 1 | 1 | 1

-- A join whose only key is computed from two tables takes a second round, since it would otherwise be a product.
SELECT x.a, y.a, z.b FROM n x JOIN n y ON x.b = y.b JOIN n z ON z.b = x.a + y.a;
--> 1 | 1 | 2
--? rounds: 2

-- Integers of mixed width meet, and a long is not cut to an int.
SELECT t, l FROM VALUES (-1Y), (1Y) a(t) JOIN VALUES (-1), (1) b(i) ON t = i JOIN VALUES (-1L), (4294967297L) c(l) ON i = l;
--> -1 | -1

-- Equality through a lossy cast does not carry over: two longs equal one double without equalling each other.
SELECT count(*) FROM VALUES (9007199254740992L), (9007199254740993L) a(x)
JOIN VALUES (9007199254740992D), (1D) b(d) ON x = d JOIN VALUES (9007199254740992L), (9007199254740993L) c(y) ON y = d;
--> 4

-- Decimals of different scales, beyond what a long holds.
SELECT x FROM VALUES (18446744073709551617.0BD), (1.0BD) a(x) JOIN VALUES (18446744073709551617.000BD), (2.000BD) b(y) ON x = y;
--> 18446744073709551617

-- NaN equals NaN and -0.0 equals 0.0, and each side keeps its own zero.
SELECT x, y FROM VALUES (double('NaN')), (double('-0.0')) a(x) JOIN VALUES (double('NaN')), (0D) b(y) ON x = y;
--> NaN | NaN
--> -0.0 | 0.0

-- A collated key matches across case, and each side keeps its own spelling.
SELECT x, y FROM VALUES ('Acme'), ('b') a(x) JOIN VALUES ('ACME'), ('c') b(y) ON x COLLATE UTF8_LCASE = y COLLATE UTF8_LCASE;
--> Acme | ACME

-- Binary keys that differ only in trailing zeros differ.
SELECT x FROM VALUES (X''), (X'00'), (X'0100') a(x) JOIN VALUES (X'00'), (X'01') b(y) ON x = y;
--> 0x00

-- A date meets the midnight that begins it.
SELECT t FROM VALUES (DATE '2026-12-29'), (DATE '1969-12-31') a(d)
JOIN VALUES (TIMESTAMP '1969-12-31 00:00:00'), (TIMESTAMP '2026-12-29 00:00:01') b(t) ON d = t;
--> 1969-12-31T00:00

-- Structs match field by field, whatever the fields are called, and NULL inside them matches NULL.
SELECT x FROM VALUES (named_struct('p', 1, 'q', NULL::INT)), (named_struct('p', 1, 'q', 2)) a(x)
JOIN VALUES (named_struct('r', 1, 's', NULL::INT)), (named_struct('r', 2, 's', 2)) b(y) ON x = y;
--> [1, NULL]

-- Intervals are keys too.
SELECT count(*) FROM VALUES (INTERVAL 1 DAY), (INTERVAL 2 DAY) a(x) JOIN VALUES (INTERVAL 24 HOUR), (INTERVAL 1 HOUR) b(y) ON x = y;
--> 1

-- Columns that cannot be compared still travel.
SELECT m['k'], to_json(v), z, i IS NULL FROM (SELECT id, map('k', id) m, parse_json('[' || id || ']') v FROM range(3)) a
JOIN (SELECT id, NULL z, make_interval(0, 1, 0, id) i FROM range(2, 4)) b ON a.id = b.id AND size(m) + extract(DAY FROM i) > length(v::STRING) - 1;
--> 2 | [2] | NULL | false

CREATE TEMP VIEW twice AS SELECT id % 50 AS origin, id % 50 AS src, id * 7 % 47 AS dst, 'k' || id % 50 AS p, 'k' || id % 50 AS q FROM range(200);

-- One column may be two keys, under two names.
SELECT count(*) FROM twice h JOIN range(50) a ON a.id = h.src JOIN twice c ON c.dst = h.origin;
--> 800

-- Both names may be keys of one folded dimension.
SELECT count(*) FROM twice a JOIN twice b ON b.src = a.origin JOIN twice c ON c.src = b.origin AND c.origin = a.src;
--> 3200

-- And they may be hashed.
SELECT count(*) FROM twice a JOIN twice b ON b.p = a.q JOIN twice c ON c.p = b.q AND c.q = a.p;
--> 3200
