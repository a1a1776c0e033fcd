-- Windows and a lookup between the hops and their table. Each figure needs rows that join nothing.
WITH hops AS (
  SELECT src, dst, amount, second, sum(amount) OVER (PARTITION BY src) AS sent,
         rank() OVER (PARTITION BY src ORDER BY amount DESC) AS place
  FROM transfers)
SELECT a.src, b.dst, b.sent, b.place, n.region
FROM transfers a
JOIN hops b ON b.src = a.dst AND b.second BETWEEN a.second AND a.second + 864000
LEFT JOIN accounts n ON n.account = b.dst AND n.region < 'region-5'
WHERE a.amount >= 995 + :n AND NOT EXISTS (SELECT 1 FROM transfers r WHERE r.src = b.dst AND r.dst = a.src)
