-- Each definition of the stored function gives other rows.
SELECT t1.id AS hop1, t2.id AS hop2, with_fee(t2.amount) AS due
FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst
WHERE t1.amount >= 995 AND with_fee(t2.amount) >= 900
