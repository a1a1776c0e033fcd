-- star
SELECT a.country, p.tier, count(*) n, sum(b.price) s FROM bookings b JOIN passengers p ON p.passenger_id = b.passenger_id JOIN flights f ON
  f.flight_id = b.flight_id JOIN airports a ON a.code = f.origin WHERE b.status = 'flown' GROUP BY a.country, p.tier;

-- dollars
SELECT b.cabin, month(b.booked_at) m, sum(round(b.price * r.rate, 2)) s FROM bookings b JOIN rates r ON r.currency = b.currency AND r.day =
  CAST(b.booked_at AS DATE) GROUP BY b.cabin, month(b.booked_at);

-- periods
SELECT b.agency_id, sum(b.price * c.share) s FROM bookings b JOIN commissions c ON c.agency_id = b.agency_id AND CAST(b.booked_at AS DATE)
  >= c.valid_from AND (c.valid_to IS NULL OR CAST(b.booked_at AS DATE) <= c.valid_to) GROUP BY b.agency_id;

-- bands
SELECT k.band, count(*) n FROM bookings b JOIN bands k ON b.price >= k.low AND b.price < k.high GROUP BY k.band;

-- asof-rate
WITH r AS (SELECT currency, day, rate, lead(day) OVER (PARTITION BY currency ORDER BY day) next_day FROM rates) SELECT b.currency,
  sum(b.price * r.rate) s FROM bookings b LEFT JOIN r ON r.currency = b.currency AND CAST(b.booked_at AS DATE) >= r.day AND CAST(b.booked_at
  AS DATE) < coalesce(r.next_day, DATE '2030-01-01') GROUP BY b.currency;

-- last-search
SELECT channel, count(*) n FROM (SELECT b.booking_id, s.channel, row_number() OVER (PARTITION BY b.booking_id ORDER BY s.searched_at DESC,
  s.search_id) rn FROM bookings b JOIN searches s ON s.passenger_id = b.passenger_id AND s.searched_at <= b.booked_at AND s.searched_at >
  b.booked_at - INTERVAL 7 DAY) x WHERE rn = 1 GROUP BY channel;

-- asof-scalar
SELECT b.cabin, count(*) n, count(t) c FROM (SELECT b.cabin, (SELECT max(s.searched_at) FROM searches s WHERE s.passenger_id =
  b.passenger_id AND s.searched_at < b.booked_at) t FROM bookings b WHERE b.price > 800) b GROUP BY b.cabin;

-- unpaid
SELECT b.status, count(*) n, sum(b.price) s FROM bookings b WHERE NOT EXISTS (SELECT 1 FROM payments y WHERE y.booking_id = b.booking_id AND
  y.kind = 'capture') GROUP BY b.status;

-- unsearched
SELECT b.cabin, count(*) n FROM bookings b WHERE NOT EXISTS (SELECT 1 FROM searches s WHERE s.passenger_id = b.passenger_id AND
  s.searched_at BETWEEN b.booked_at - INTERVAL 3 DAY AND b.booked_at) GROUP BY b.cabin;

-- not-in
SELECT p.tier, count(*) n FROM passengers p WHERE p.passenger_id NOT IN (SELECT passenger_id FROM bookings WHERE cabin = 'J' AND
  passenger_id IS NOT NULL) GROUP BY p.tier;

-- balance
WITH paid AS (SELECT booking_id, sum(CASE WHEN kind = 'refund' THEN -amount ELSE amount END) net FROM payments GROUP BY booking_id) SELECT
  b.agency_id, sum(b.price - coalesce(y.net, 0)) owed FROM bookings b LEFT JOIN paid y ON y.booking_id = b.booking_id GROUP BY b.agency_id;

-- customers
SELECT n, count(*) c FROM (SELECT p.passenger_id, count(b.booking_id) n FROM passengers p LEFT JOIN bookings b ON b.passenger_id =
  p.passenger_id AND b.status <> 'cancelled' GROUP BY p.passenger_id) x GROUP BY n;

-- full
SELECT count(*) n, count(b.passenger_id) bs, count(s.passenger_id) ss, sum(b.n * s.n) x FROM (SELECT passenger_id, count(*) n FROM bookings
  WHERE cabin = 'J' GROUP BY passenger_id) b FULL JOIN (SELECT passenger_id, count(*) n FROM searches WHERE channel = 'app' GROUP BY
  passenger_id) s ON s.passenger_id = b.passenger_id;

-- above-mean
SELECT b.cabin, count(*) n FROM bookings b WHERE b.price * 2 > (SELECT 3 * max(o.price) / 2 FROM bookings o WHERE o.flight_id = b.flight_id)
  GROUP BY b.cabin;

-- three-facts
SELECT p.country, f.origin, sum(y.amount) s FROM payments y JOIN bookings b ON b.booking_id = y.booking_id JOIN passengers p ON
  p.passenger_id = b.passenger_id JOIN flights f ON f.flight_id = b.flight_id WHERE y.kind = 'refund' AND f.delay > 20 GROUP BY p.country,
  f.origin;

-- shared-card
SELECT count(*) n, count(DISTINCT a.card) c FROM bookings a JOIN bookings b ON a.card = b.card AND a.passenger_id < b.passenger_id AND
  b.booked_at BETWEEN a.booked_at AND a.booked_at + INTERVAL 2 DAY;

-- same-email
SELECT a.tier, count(*) n FROM passengers a JOIN passengers b ON split_part(lower(a.email), '@', 1) = split_part(lower(b.email), '@', 1) AND
  a.passenger_id <> b.passenger_id GROUP BY a.tier;

-- connections
WITH legs AS (SELECT b.passenger_id, f.origin, f.destination, f.departs_at FROM bookings b JOIN flights f ON f.flight_id = b.flight_id WHERE
  b.status = 'flown' AND b.passenger_id <> 7) SELECT x.destination, count(*) n FROM legs x JOIN legs y ON y.passenger_id = x.passenger_id
  AND y.origin = x.destination AND y.departs_at > x.departs_at GROUP BY x.destination;

-- either-key
SELECT count(*) n FROM (SELECT * FROM passengers WHERE tier = 'gold' AND country = 'C1') g JOIN passengers p ON p.email = g.email OR
  p.referrer_id = g.passenger_id;

-- referrals
WITH RECURSIVE tree(passenger_id, root, depth) AS (SELECT passenger_id, passenger_id, 0 FROM passengers WHERE tier = 'gold' AND referrer_id
  IS NULL UNION ALL SELECT p.passenger_id, t.root, t.depth + 1 FROM tree t JOIN passengers p ON p.referrer_id = t.passenger_id) SELECT
  depth, count(*) n, count(DISTINCT root) r FROM tree GROUP BY depth;

-- rebooked
WITH RECURSIVE hop(card, booked_at, depth) AS (SELECT card, booked_at, 0 FROM bookings WHERE agency_id = 5 AND price > 700 UNION ALL SELECT
  b.card, b.booked_at, h.depth + 1 FROM hop h JOIN bookings b ON b.card = h.card AND b.booked_at > h.booked_at AND b.booked_at < h.booked_at
  + INTERVAL 12 DAY WHERE h.depth < 6) SELECT depth, count(*) n FROM hop GROUP BY depth;

-- plain
SELECT cabin, status, count(*) n, sum(price) s, min(booked_at) t FROM bookings WHERE currency <> 'JPY' GROUP BY cabin, status;

-- intersect
SELECT count(*) n FROM (SELECT passenger_id, CAST(booked_at AS DATE) d FROM bookings INTERSECT SELECT passenger_id, CAST(searched_at AS
  DATE) FROM searches) x;

-- share
WITH t AS (SELECT sum(price) total FROM bookings), a AS (SELECT agency_id, sum(price) s FROM bookings GROUP BY agency_id) SELECT agency_id,
  s FROM a CROSS JOIN t WHERE s * 2900 > total;

-- late
SELECT p.tier, count(*) n, sum(f.delay) d FROM bookings b LEFT JOIN flights f ON f.flight_id = b.flight_id AND f.delay > 30 LEFT JOIN
  passengers p ON p.passenger_id = b.passenger_id WHERE b.passenger_id IN (SELECT passenger_id FROM searches WHERE channel = 'partner') OR
  b.cabin = 'J' GROUP BY p.tier;
