WITH small AS (SELECT reviewee_id FROM reviews GROUP BY reviewee_id HAVING count(*) BETWEEN 3 AND 60),
r AS (SELECT reviewer_id, reviewee_id, posted_at FROM reviews JOIN small USING (reviewee_id) WHERE stars >= 4)
SELECT a.reviewer_id AS one_reviewer, b.reviewer_id AS other_reviewer, count(DISTINCT a.reviewee_id) AS common_sellers
FROM r a JOIN r b ON a.reviewee_id = b.reviewee_id AND a.reviewer_id < b.reviewer_id
WHERE b.posted_at BETWEEN a.posted_at - INTERVAL 30 DAY AND a.posted_at + INTERVAL 30 DAY
GROUP BY a.reviewer_id, b.reviewer_id HAVING count(DISTINCT a.reviewee_id) >= 2
