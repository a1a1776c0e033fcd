-- Chance decides one of Spark's shuffles, after another. Each row is still in exactly one group.
SELECT CAST(sum(pairs) AS BIGINT) AS pairs, CAST(sum(ids) AS BIGINT) AS ids
FROM (SELECT floor(random() * 100000) AS salt, count(*) AS pairs, sum(ids) AS ids
      FROM (SELECT src, dst, sum(id % 1009) AS ids FROM transfers GROUP BY src, dst) paid
      GROUP BY 1) salted
