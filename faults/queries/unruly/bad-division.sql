-- Only a few tuples of the join divide by zero.
SELECT sum(1000 % (t1.second - t2.second)) AS total
FROM transfers t1 JOIN transfers t2 ON t2.src = t1.src AND t2.dst = t1.dst
WHERE t1.amount >= 999
