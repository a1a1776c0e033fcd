WITH w AS (
  SELECT from_handle AS f, to_handle AS t, min(sent_at) AS first_at, sum(amount) AS total
  FROM wallet_sends WHERE to_handle IS NOT NULL AND coalesce(purpose, 'gift') <> 'shipping' GROUP BY from_handle, to_handle
)
SELECT a.f AS handle, count(*) AS rings, max(least(a.total, b.total, c.total, d.total, e.total)) AS best_throughput
FROM w a JOIN w b ON a.t = b.f JOIN w c ON b.t = c.f JOIN w d ON c.t = d.f JOIN w e ON d.t = e.f AND e.t = a.f
WHERE a.first_at < b.first_at AND b.first_at < c.first_at AND c.first_at < d.first_at AND d.first_at < e.first_at
  AND a.f NOT IN (c.f, d.f) AND b.f NOT IN (d.f, e.f) AND c.f <> e.f
GROUP BY a.f
