SELECT t.dst AS payee, sum(m.chains) AS chains
FROM results('ada/mules') m JOIN transfers t ON t.src = m.account AND t.amount >= 800
GROUP BY t.dst
