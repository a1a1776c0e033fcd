-- An airline's bookings, a million for each unit of scale, with their payments, searches, flights, rates and commissions.
CREATE MACRO h(i, s) AS (hash(i * 1000003 + s + getvariable('seed')) % 1000000007)::BIGINT;
SET VARIABLE n = (getvariable('scale') * 1000000)::BIGINT;
SET VARIABLE p = getvariable('n') // 6;
SET VARIABLE f = getvariable('n') // 40;
CREATE TABLE airports AS SELECT 'A' || lpad(i::VARCHAR, 3, '0') AS code, 'C' || (i % 40) AS country, ['EUR','USD','GBP','JPY','CHF'][1 + i %
  5] AS currency FROM range(400) t(i);
CREATE TABLE passengers AS SELECT i AS passenger_id, 'user' || (h(i,1) % (getvariable('p') * 9 // 10)) || '@mail' || (i % 7) || '.com' AS
  email, ['none','blue','silver','gold'][1 + (h(i,2) % 10) // 3] AS tier, 'C' || (h(i,3) % 40) AS country, DATE '1950-01-01' + (h(i,4) %
  20000)::INT AS born_on, CASE WHEN i > 100 AND h(i,5) % 3 = 0 THEN h(i,6) % i END AS referrer_id FROM range(getvariable('p')) t(i);
CREATE TABLE flights AS SELECT i AS flight_id, 'A' || lpad((h(i,1) % (1 + h(i,9) % 400))::VARCHAR, 3, '0') AS origin, 'A' || lpad((h(i,2) %
  400)::VARCHAR, 3, '0') AS destination, TIMESTAMP '2026-01-01' + to_minutes(h(i,3) % 260000) AS departs_at, (h(i,4) % 600 + 40)::INT AS
  minutes, CASE WHEN h(i,5) % 50 > 0 THEN (h(i,6) % 90 - 10)::INT END AS delay, h(i,7) % 900 AS aircraft_id FROM range(getvariable('f'))
  t(i);
CREATE TABLE bookings AS SELECT i AS booking_id, CASE WHEN h(i,1) % 100 = 0 THEN NULL WHEN h(i,1) % 100 = 1 THEN 7 ELSE h(i,2) %
  getvariable('p') END AS passenger_id, h(i,3) % getvariable('f') AS flight_id, TIMESTAMP '2025-12-01' + to_seconds(h(i,4) % 17000000) AS
  booked_at, ((h(i,5) % 90000 + 2000) / 100)::DECIMAL(12,2) AS price, ['EUR','USD','GBP','JPY','CHF'][1 + h(i,6) % 5] AS currency,
  ['Y','Y','Y','W','J'][1 + h(i,7) % 5] AS cabin, ['flown','flown','flown','cancelled','noshow'][1 + h(i,8) % 5] AS status, 'card-' ||
  (h(i,10) % (getvariable('p') // 2)) AS card, h(i,11) % 3000 AS agency_id FROM range(getvariable('n')) t(i);
CREATE TABLE payments AS SELECT i AS payment_id, h(i,1) % getvariable('n') AS booking_id, ((h(i,2) % 90000) / 100)::DECIMAL(12,2) AS amount,
  ['capture','capture','capture','refund'][1 + h(i,3) % 4] AS kind, TIMESTAMP '2025-12-01' + to_seconds(h(i,4) % 17000000) AS paid_at FROM
  range(getvariable('n') * 3 // 4) t(i);
CREATE TABLE searches AS SELECT i AS search_id, h(i,1) % getvariable('p') AS passenger_id, TIMESTAMP '2025-12-01' + to_seconds(h(i,2) %
  17000000) AS searched_at, ['app','web','partner'][1 + h(i,3) % 3] AS channel FROM range(getvariable('n')) t(i);
CREATE TABLE rates AS SELECT c AS currency, DATE '2025-11-01' + d::INT AS day, ((80 + h(d, length(c) + ascii(c)) % 50) / 100)::DECIMAL(10,4)
  AS rate FROM range(300) t(d), unnest(['EUR','USD','GBP','JPY','CHF']) u(c) WHERE d % 7 < 5;
CREATE TABLE commissions AS SELECT a AS agency_id, DATE '2025-11-01' + (k * 30)::INT AS valid_from, CASE WHEN k < 8 THEN DATE '2025-11-01' +
  (k * 30 + 29)::INT END AS valid_to, ((h(a, k) % 12) / 100)::DECIMAL(4,2) AS share FROM range(3000) t(a), range(9) u(k);
CREATE TABLE bands AS SELECT i AS band, (i * 5)::DECIMAL(12,2) AS low, (i * 5 + 5)::DECIMAL(12,2) AS high FROM range(200) t(i);
