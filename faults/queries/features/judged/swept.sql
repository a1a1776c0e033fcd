SELECT smallest, longest, t1.src, count(*)
FROM (VALUES (990, 864000), (996, 864000), (996, 2592000)) p(smallest, longest)
JOIN transfers t1 ON t1.amount >= smallest
JOIN transfers t2 ON t2.src = t1.dst AND t2.second BETWEEN t1.second AND t1.second + longest
GROUP BY ALL
