-- Two ways from a watched account to the same payee, with a floor on every amount.
SELECT DISTINCT t1.src, t1.dst
FROM watchlist w
JOIN transfers t1 ON t1.src = w.account AND t1.amount >= 500 + :n * 20
JOIN transfers t2 ON t2.src = t1.dst AND t2.second > t1.second AND t2.amount >= 500
JOIN transfers t3 ON t3.src = t1.src AND t3.dst > t1.dst AND t3.amount >= 500
JOIN transfers t4 ON t4.src = t3.dst AND t4.dst = t2.dst AND t4.second > t3.second AND t4.amount >= 500
