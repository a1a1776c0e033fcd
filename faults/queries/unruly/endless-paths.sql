-- Hundreds of billions of paths, each of which must be looked at.
SELECT max(hash(t1.id, t2.id, t3.id, t4.id, t5.id, t6.id)) AS most FROM transfers t1
JOIN transfers t2 ON t2.src = t1.dst JOIN transfers t3 ON t3.src = t2.dst JOIN transfers t4 ON t4.src = t3.dst
JOIN transfers t5 ON t5.src = t4.dst JOIN transfers t6 ON t6.src = t5.dst
