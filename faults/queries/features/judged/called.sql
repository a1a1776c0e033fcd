SELECT t1.id, t2.id, t2.amount + fee
FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst CROSS JOIN with_fee
WHERE t1.amount >= 995 AND t2.amount + fee >= 900
