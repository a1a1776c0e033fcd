WITH dev AS (
  SELECT DISTINCT account_id, device_id FROM logins WHERE device_id NOT LIKE 'kiosk-%'
), early AS (
  SELECT reviewer_id, reviewee_id, dense_rank() OVER (PARTITION BY reviewee_id ORDER BY posted_at) AS nth FROM reviews
)
SELECT e.nth, s.tier, count(*) AS friendly_reviews
FROM early e JOIN accounts s ON s.account_id = e.reviewee_id JOIN accounts b ON b.account_id = e.reviewer_id
WHERE e.nth <= 3 AND (b.referred_by = s.account_id OR (b.postcode = s.postcode AND b.house_no = s.house_no)
  OR EXISTS (SELECT 1 FROM dev x JOIN dev y ON x.device_id = y.device_id WHERE x.account_id = e.reviewer_id AND y.account_id = e.reviewee_id))
GROUP BY e.nth, s.tier
