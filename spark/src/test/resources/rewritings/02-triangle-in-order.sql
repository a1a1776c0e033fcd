-- Ratios as whole numbers, and flipped comparisons.
SELECT a.transfer_id, b.transfer_id, c.transfer_id, a.src, a.amount
FROM transfers c, transfers b, transfers a
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = a.src AND a.ts < b.ts AND b.ts < c.ts
  AND 100 * b.amount >= 90 * a.amount AND a.amount >= b.amount
  AND 90 * b.amount <= c.amount * 100 AND NOT c.amount > b.amount;

-- Ratios as quotients.
SELECT a.transfer_id, b.transfer_id, c.transfer_id, a.src, a.amount
FROM transfers a, transfers b, transfers c
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = a.src AND a.ts < b.ts AND b.ts < c.ts
  AND a.amount BETWEEN b.amount AND b.amount / 0.9 AND b.amount BETWEEN c.amount AND c.amount / 0.9;

-- Ratios as the part that is lost.
SELECT a.transfer_id, b.transfer_id, c.transfer_id, a.src, a.amount
FROM transfers a, transfers b, transfers c
WHERE a.dst = b.src AND b.dst = c.src AND c.dst = a.src AND a.ts < b.ts AND b.ts < c.ts
  AND a.amount - b.amount BETWEEN 0 AND 0.1 * a.amount AND b.amount - c.amount BETWEEN 0 AND 0.1 * b.amount;
