-- Groups that must have enough rows, of which the shards drop the others.
SELECT dst, count(*) AS receipts, sum(amount) AS total
FROM transfers
WHERE amount >= 900 + :n
GROUP BY dst
HAVING count(*) >= 5
