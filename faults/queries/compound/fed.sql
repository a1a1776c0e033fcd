-- One block feeds another: the accounts that are on many rings, and what they paid to each region.
SELECT a.region, count(*) AS payments, sum(t.amount) AS paid, max(busy.rings) AS most
FROM (SELECT t1.src, count(*) AS rings
      FROM transfers t1
      JOIN transfers t2 ON t2.src = t1.dst
      JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
      GROUP BY t1.src) busy
JOIN transfers t ON t.src = busy.src
JOIN accounts a ON a.account = t.dst
WHERE busy.rings >= 20
GROUP BY a.region
