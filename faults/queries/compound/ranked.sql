-- An input with a window: rings that begin with one of an account's three largest transfers.
-- Rows that tie are copies of each other, so there is one right answer.
SELECT t1.place, t1.batch, count(*) AS rings, sum(t3.amount) AS returned
FROM (SELECT *, row_number() OVER (PARTITION BY src ORDER BY amount DESC, id) AS place FROM transfers) t1
JOIN transfers t2 ON t2.src = t1.dst
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = t1.src
WHERE t1.place <= 3
GROUP BY t1.place, t1.batch
