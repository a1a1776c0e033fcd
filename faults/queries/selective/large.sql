-- A ring of four that begins with a large transfer, with short gaps. The outer join keeps only rows without a match.
SELECT t1.src, count(*) AS hits, sum(t1.amount) AS sent, max(t4.second) AS latest
FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.second <= t1.second + 864000
JOIN transfers t3 ON t3.src = t2.dst AND t3.second > t2.second AND t3.second <= t2.second + 864000
JOIN transfers t4 ON t4.src = t3.dst AND t4.dst = t1.src AND t4.second > t3.second AND t4.second <= t3.second + 864000
LEFT JOIN accounts n ON n.account = t1.src AND n.region >= 'region-7'
WHERE t1.amount >= 950 + :n AND n.batch IS NULL
GROUP BY t1.src
