-- Every row of the table is shuffled, and counts.
SELECT t1.src % 64 AS lot, count(*) AS rings, CAST(sum(t1.id % 1009 + t2.id % 997 + t3.id % 991) AS BIGINT) AS digest
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
GROUP BY t1.src % 64
