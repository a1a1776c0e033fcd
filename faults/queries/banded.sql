-- A ring of four, bounded in time.
SELECT t1.batch, count(*) AS rings, sum(t4.amount) AS returned
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.second <= t1.second + 1209600
JOIN transfers t3 ON t3.src = t2.dst AND t3.second > t2.second AND t3.second <= t1.second + 1209600
JOIN transfers t4 ON t4.src = t3.dst AND t4.dst = t1.src AND t4.second > t3.second AND t4.second <= t1.second + 1209600
GROUP BY t1.batch
