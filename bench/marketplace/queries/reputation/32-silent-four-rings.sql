WITH r AS (
  SELECT v.reviewer_id AS src, v.reviewee_id AS dst, v.posted_at FROM reviews v
  WHERE v.stars >= 4 AND NOT v.has_text AND NOT EXISTS (SELECT 1 FROM accounts p WHERE p.account_id = v.reviewee_id AND p.tier = 'pro')
)
SELECT CAST(a.posted_at AS DATE) AS first_day, count(*) AS rings, count(DISTINCT a.src) AS starters
FROM r a JOIN r b ON b.src = a.dst JOIN r c ON c.src = b.dst JOIN r d ON d.src = c.dst AND d.dst = a.src
WHERE a.src <> c.src AND b.src <> d.src
  AND b.posted_at BETWEEN a.posted_at AND a.posted_at + INTERVAL 14 DAY
  AND c.posted_at BETWEEN a.posted_at AND a.posted_at + INTERVAL 14 DAY
  AND d.posted_at BETWEEN a.posted_at AND a.posted_at + INTERVAL 14 DAY
GROUP BY CAST(a.posted_at AS DATE)
