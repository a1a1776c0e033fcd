-- The largest transfers are computed once, and laid out as a temporary table. Rows that tie are copies of each other.
SELECT top.id, t2.id AS onward, t3.id AS back
FROM (SELECT id, src, dst, second FROM transfers WHERE id % 9 <> :n ORDER BY amount DESC, id LIMIT 2000) top
JOIN transfers t2 ON t2.src = top.dst AND t2.second > top.second
JOIN transfers t3 ON t3.src = t2.dst AND t3.dst = top.src
