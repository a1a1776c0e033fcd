SELECT a.region, count(*) AS payees, sum(p.chains) AS chains
FROM results('ada/payees') p JOIN accounts a ON a.account = p.payee
GROUP BY a.region
