SWEEP (VALUES (990, 864000), (996, 864000), (996, 2592000) AS p(smallest, longest))
SELECT t1.src, count(*) AS chains
FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst AND t2.second BETWEEN t1.second AND t1.second + :longest
WHERE t1.amount >= :smallest
GROUP BY t1.src
