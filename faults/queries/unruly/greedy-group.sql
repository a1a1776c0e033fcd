-- One group grows, a little at a time, to many times an executor's heap.
SELECT size(collect_list(repeat(CAST(t2.id AS STRING), 1000))) AS size
FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst
