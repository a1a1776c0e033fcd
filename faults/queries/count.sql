-- A bare count, which an engine may find without listing the rings.
SELECT count(*) AS rings
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
