-- Comma joins from the last hop back, ratios as whole numbers, and flipped comparisons.
SELECT a.src, a.transfer_id, h.transfer_id, a.amount - h.amount
FROM transfers h, transfers g, transfers f, transfers e, transfers d, transfers c, transfers b, transfers a
WHERE a.src = h.dst AND 10000 <= a.amount AND a.ts >= h.ts - INTERVAL 7 DAY
  AND a.dst = b.src AND a.ts < b.ts AND 100 * b.amount >= 95 * a.amount AND a.amount >= b.amount
  AND b.dst = c.src AND b.ts < c.ts AND 100 * c.amount >= 95 * b.amount AND b.amount >= c.amount
  AND c.dst = d.src AND c.ts < d.ts AND 100 * d.amount >= 95 * c.amount AND c.amount >= d.amount
  AND d.dst = e.src AND d.ts < e.ts AND 100 * e.amount >= 95 * d.amount AND d.amount >= e.amount
  AND e.dst = f.src AND e.ts < f.ts AND 100 * f.amount >= 95 * e.amount AND e.amount >= f.amount
  AND f.dst = g.src AND f.ts < g.ts AND 100 * g.amount >= 95 * f.amount AND f.amount >= g.amount
  AND g.dst = h.src AND g.ts < h.ts AND 100 * h.amount >= 95 * g.amount AND g.amount >= h.amount;

-- The rings function.
SELECT accounts[0], hops[0].transfer_id, hops[7].transfer_id, hops[0].amount - hops[7].amount
FROM rings(TABLE(transfers), 'src', 'dst', 8, time => 'ts', window => INTERVAL 7 DAY, amount => 'amount', tolerance => 0.05)
WHERE hops[0].amount >= 10000;
