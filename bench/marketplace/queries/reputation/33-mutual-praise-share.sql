WITH marked AS (
  SELECT r.reviewee_id, r.stars, CASE WHEN back.reviewer_id IS NULL THEN 0 ELSE 1 END AS mutual
  FROM reviews r LEFT JOIN (SELECT DISTINCT reviewer_id, reviewee_id FROM reviews WHERE stars = 5) back
    ON back.reviewer_id = r.reviewee_id AND back.reviewee_id = r.reviewer_id
)
SELECT reviewee_id, count(*) AS received, sum(mutual) AS mutual_reviews, sum(stars) AS star_total
FROM marked GROUP BY reviewee_id HAVING count(*) >= 3 AND 4 * sum(mutual) >= count(*)
