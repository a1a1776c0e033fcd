-- Comma joins, in another order, with flipped equalities.
SELECT count(*) FROM transfers z, transfers x, transfers y WHERE x.src = z.dst AND y.dst = z.src AND x.dst = y.src;

-- Other names, and a CTE for each step.
WITH edge AS (SELECT dst AS payee, src AS payer FROM transfers),
     path AS (SELECT a.payer AS origin, b.payee AS reached FROM edge a JOIN edge b ON b.payer = a.payee)
SELECT count(*) FROM path JOIN edge ON payer = reached AND payee = origin;

-- USING, over columns that each use of the table names differently.
SELECT count(*)
FROM (SELECT src AS a, dst AS b FROM transfers)
JOIN (SELECT dst AS c, src AS b FROM transfers) USING (b)
JOIN (SELECT src AS c, dst AS a FROM transfers) USING (c, a);

-- String keys.
WITH iban AS (SELECT 'GB' || src AS src, 'GB' || dst AS dst FROM transfers)
SELECT count(*) FROM iban a JOIN iban b ON b.src = a.dst JOIN iban c ON c.src = b.dst AND c.dst = a.src;
