WITH praise AS (SELECT DISTINCT reviewer_id, reviewee_id FROM reviews WHERE stars = 5 AND reviewer_id <> reviewee_id)
SELECT a.reviewer_id AS first_id, b.reviewer_id AS second_id, c.reviewer_id AS third_id
FROM praise a, praise b, praise c
WHERE a.reviewee_id = b.reviewer_id AND b.reviewee_id = c.reviewer_id AND c.reviewee_id = a.reviewer_id
  AND a.reviewer_id < b.reviewer_id AND a.reviewer_id < c.reviewer_id
