-- Rings in time order, one row each: the join's output goes straight into the result.
SELECT t1.id AS hop1, t2.id AS hop2, t3.id AS hop3, t1.amount
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src AND t3.second > t2.second
WHERE t2.amount BETWEEN t1.amount * 0.6 AND t1.amount
