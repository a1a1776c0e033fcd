CREATE TEMP VIEW made_events AS
SELECT id, pmod(xxhash64(id, 1), ${rows} DIV 10) AS a, pmod(xxhash64(id, 2), ${rows} DIV 10) AS b,
       concat('T', 1000000000 + pmod(xxhash64(id, 3), 5000)) AS code,
       TIMESTAMP_NTZ '2020-01-01 00:00:00' + INTERVAL 1 SECOND * (id * 8000000 DIV ${rows}) AS t,
       CAST(pmod(xxhash64(id, 4), 1000) AS INT) AS n, CAST(pmod(xxhash64(id, 5), 1000000) / 100 AS DECIMAL(12, 2)) AS d,
       element_at(array('p', 'qq', 'rrr', NULL), CAST(pmod(xxhash64(id, 6), 4) AS INT) + 1) AS kind
FROM range(0, ${rows}, 1, ${files});

CREATE TEMP VIEW made_things AS
SELECT id, id DIV 3 AS parent, concat('T', 1000000000 + id % 5000) AS code, concat('G', id % 20) AS grade,
       date_add(DATE '2019-06-01', CAST(id % 300 AS INT)) AS day, nullif(id % 100, 7) / 100D AS score, id % 9 = 0 AS flag
FROM range(0, ${rows} DIV 10, 1, 2)
