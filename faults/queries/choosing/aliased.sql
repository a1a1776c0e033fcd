-- One column under two names, each of which is a join key.
WITH hop AS (SELECT src AS origin, src, dst FROM transfers)
SELECT count(*) AS rings
FROM hop t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.origin
JOIN accounts a ON a.account = t1.src
