-- Freight and customs in 2025. Every value is a hash of its row's number and the seed.
CREATE TEMP MACRO pick(i, salt, n) AS
    (hash(hash(i::BIGINT * 211 + salt + getvariable('seed')::BIGINT * 1000000000039)) % n::UBIGINT)::BIGINT;
CREATE TEMP MACRO unit(i, salt) AS pick(i, salt, 1000000007) / 1000000007;
CREATE TEMP MACRO skewed(i, salt, n, power) AS floor(n * pow(unit(i, salt), power))::BIGINT;
CREATE TEMP MACRO one_of(i, salt, choices) AS choices[1 + skewed(i, salt, len(choices), 1.6)];
CREATE TEMP MACRO scaled(n) AS greatest(100, (n * getvariable('scale')::DOUBLE)::BIGINT);
CREATE TEMP MACRO code(prefix, n, width) AS prefix || lpad(n::VARCHAR, width, '0');
CREATE TEMP MACRO money(cents) AS (cents::BIGINT::DECIMAL(16, 0) * 0.01)::DECIMAL(14, 2);
CREATE TEMP MACRO countries() AS
    ['CN', 'DE', 'US', 'TR', 'NL', 'VN', 'IN', 'PL', 'GB', 'AE', 'MY', 'BR', 'MA', 'CY', 'PA', 'GE'];
-- Scatters the busy traders over the range of keys.
CREATE TEMP MACRO trader(n) AS 1 + n * 1000003 % scaled(40000);
CREATE TEMP MACRO ring_member(ring, place) AS 1 + pick(ring * 8 + place, 1, scaled(40000));
CREATE TEMP MACRO hs(n) AS code('', 1 + n % 60, 2) || code('', 10 + n // 60, 4);

CREATE TEMP TABLE rings AS
SELECT ring, 2 + ring % 5 AS members FROM range(scaled(250)) r(ring);

CREATE TEMP TABLE members AS
SELECT ring, members, place, ring_member(ring, place) AS trader_id,
       ring_member(ring, (place + 1) % members) AS next_id
FROM rings JOIN range(6) p(place) ON place < members;

CREATE TEMP TABLE fronts AS SELECT trader_id, min(ring) AS ring FROM members GROUP BY trader_id;

CREATE TABLE ports AS
SELECT code('P', i, 3) AS port_code, countries()[1 + i % 16] AS country, i % 7 = 3 AS free_zone
FROM range(160) r(i);

CREATE TABLE offices AS
SELECT code('OF', i, 2) AS office_code, code('P', pick(i, 2, 160), 3) AS port_code,
       ['north', 'south', 'east', 'west', 'central', 'islands'][1 + i % 6] AS region,
       (8 + pick(i, 3, 200))::INTEGER AS staff
FROM range(48) r(i);

CREATE TABLE goods AS
SELECT hs(i) AS hs_code, code('', 1 + i % 60, 2) AS chapter,
       one_of(i, 4, ['machinery', 'textiles', 'food', 'electronics', 'metals', 'chemicals', 'tobacco', 'fuel'])
           AS category,
       pick(i, 5, 9) = 0 AS controlled,
       CASE WHEN pick(i, 6, 12) > 0 THEN money(100 + skewed(i, 7, 4000, 2)) END AS usual_price_kg
FROM range(1800) r(i);

CREATE TABLE duty_rates AS
SELECT code('', 1 + c, 2) AS chapter, countries()[1 + o] AS origin_country,
       (DATE '2025-01-01' + to_months(3 * q::INTEGER))::DATE AS valid_from,
       (DATE '2025-01-01' + to_months(3 * q::INTEGER + 3))::DATE AS valid_until,
       skewed(c * 64 + o * 4 + q, 8, 3500, 2)::INTEGER AS basis_points
FROM range(60) a(c), range(16) b(o), range(4) d(q)
WHERE pick(c * 16 + o, 9, 10) > 0;

CREATE TABLE brokers AS
SELECT code('BR-', i, 6) AS broker_code, code('OF', pick(i, 10, 48), 2) AS home_office,
       one_of(i, 11, ['full', 'limited', 'probation', 'suspended']) AS licence,
       DATE '2005-01-01' + pick(i, 12, 7300)::INTEGER AS licensed_on
FROM range(scaled(800)) r(i);

CREATE TABLE voyages AS
SELECT code('V', i // 20, 6) AS vessel_code, (1 + i % 20)::INTEGER AS voyage_no,
       code('P', skewed(i, 13, 160, 2), 3) AS from_port, code('P', skewed(i, 14, 160, 1.4), 3) AS to_port,
       DATE '2024-12-15' + (i % 20 * 18 + pick(i, 15, 10))::INTEGER AS sailed_on,
       one_of(i // 20, 16, list_reverse(countries())) AS flag,
       CASE WHEN pick(i, 17, 8) = 0 THEN (1 + skewed(i, 18, 200, 2))::INTEGER END AS dark_hours
FROM range(scaled(400) * 20) r(i);

CREATE TABLE traders AS
SELECT i AS trader_id,
       one_of(i, 19, ['Delta', 'Orient', 'Summit', 'Harbour', 'Nova', 'Granite', 'Lotus', 'Zephyr']) || ' '
           || one_of(i, 20, ['Trading', 'Imports', 'Logistics', 'Metals', 'Foods', 'Holdings']) || ' '
           || pick(i, 21, scaled(2000)) || one_of(i, 22, [' Ltd', ' GmbH', ' LLC', ' LTD', ' FZE']) AS trader_name,
       one_of(i, 23, countries()) AS country,
       one_of(i, 24, ['wholesale', 'retail', 'manufacturing', 'forwarding', 'recycling', 'consulting']) AS sector,
       DATE '2024-12-31' - skewed(i, 25, CASE WHEN ring IS NULL THEN 8000 ELSE 500 END, 1.5)::INTEGER AS registered_on,
       CASE WHEN pick(i, 26, CASE WHEN ring IS NULL THEN 25 ELSE 3 END) = 0
            THEN DATE '2025-03-01' + pick(i, 27, 300)::INTEGER END AS struck_off_on,
       CASE WHEN ring % 3 = 0 THEN code('AD', pick(ring, 28, scaled(30000)), 8)
            WHEN pick(i, 29, 20) > 0 THEN code('AD', skewed(i, 30, scaled(30000), 1.4), 8) END AS address_key,
       CASE WHEN ring % 4 = 1 THEN code('+99', pick(ring, 31, scaled(200000)), 9)
            WHEN pick(i, 32, 6) > 0 THEN code('+99', pick(i, 33, scaled(200000)), 9) END AS phone,
       CASE WHEN i > 1 AND pick(i, 34, 4) = 0 THEN 1 + skewed(i, 35, i - 1, 1.3) END AS parent_id,
       CASE WHEN pick(i, 36, 10) > 0 THEN (1 + skewed(i, 37, 5, 2.5))::INTEGER END AS risk_band
FROM range(1, scaled(40000) + 1) r(i) LEFT JOIN fronts ON trader_id = i
ORDER BY i;

CREATE TABLE directors AS
WITH seats AS (
    SELECT i, 1 + pick(i, 38, scaled(40000)) AS trader_id, skewed(i, 39, scaled(60000), 1.4) AS person
    FROM range(scaled(70000)) r(i)
    UNION ALL
    SELECT scaled(70000) + ring * 8 + place, trader_id, pick(ring, 40, scaled(60000)) FROM members WHERE ring % 4 < 3
), once AS (SELECT trader_id, person, min(i) AS i FROM seats GROUP BY ALL)
SELECT trader_id, code('ID', person, 9) AS person_ref,
       one_of(i, 41, ['director', 'owner', 'secretary', 'nominee']) AS capacity,
       DATE '2024-12-31' - pick(i, 42, 2500)::INTEGER AS appointed_on,
       CASE WHEN pick(i, 43, 5) = 0 THEN DATE '2025-01-01' + pick(i, 44, 365)::INTEGER END AS resigned_on
FROM once ORDER BY i;

CREATE TABLE watchlist AS
WITH listed AS (
    SELECT i, CASE WHEN pick(i, 45, 50) > 0 THEN 1 + pick(i, 46, scaled(40000)) END AS trader_id
    FROM range(scaled(400)) r(i)
    UNION ALL
    SELECT scaled(400) + ring, trader_id FROM members WHERE place = 0 AND ring % 7 < 3
)
SELECT trader_id, one_of(i, 47, ['tip', 'audit', 'sanctions', 'partner']) AS source,
       DATE '2024-07-01' + pick(i, 48, 500)::INTEGER AS listed_on, (1 + pick(i, 49, 100))::INTEGER AS score
FROM listed ORDER BY i;

CREATE TEMP TABLE moves AS
WITH ordinary AS (
    SELECT i, CASE WHEN unit(i, 50) < 0.008 / sqrt(greatest(1, getvariable('scale')::DOUBLE))
                   THEN 500 + pick(i, 51, 10) ELSE skewed(i, 52, scaled(40000), 1.4) END AS sender
    FROM range(scaled(988000)) r(i)
)
SELECT i, trader(sender) AS shipper_id,
       trader(CASE WHEN unit(i, 53) < 0.008 / sqrt(greatest(1, getvariable('scale')::DOUBLE))
                   THEN 600 + pick(i, 54, 10)
                   WHEN pick(i, 55, 10) < 3 THEN sender // 24 * 24 + (sender + 1 + pick(i, 56, 23)) % 24
                   WHEN pick(i, 55, 10) < 7 THEN pick(sender * 4 + pick(i, 57, 4), 58, scaled(40000))
                   ELSE skewed(i, 59, scaled(40000), 1.3) END) AS consignee_id,
       i * 31536000 // scaled(988000) AS moment,
       CASE WHEN pick(i, 60, 3) > 0 THEN skewed(sender * 2 + pick(i, 61, 2), 62, 1800, 2)
            ELSE skewed(i, 63, 1800, 2) END AS good,
       CASE WHEN pick(i, 64, 30) = 0 THEN (1 + pick(i, 65, 60)) * 100000
            WHEN pick(i, 64, 30) = 1 THEN 90000 + pick(i, 65, 10000)
            ELSE (5000 * exp(8.5 * unit(i, 66)))::BIGINT END AS cents,
       20 + skewed(i, 67, 26000, 3) AS kg,
       CASE WHEN pick(i, 68, 4) > 0 THEN skewed(sender, 69, scaled(800), 1.6)
            ELSE pick(i, 70, scaled(800)) END AS broker,
       pick(i, 71, scaled(120000)) AS box
FROM ordinary
UNION ALL
SELECT scaled(988000) + ring * 72 + lap * 6 + place, trader_id, next_id,
       pick(ring, 72, 28) * 86400 + lap * 30 * 86400 + place * 100000 + pick(ring * 72 + lap * 6 + place, 73, 80000),
       skewed(ring, 74, 1800, 2), (3000000 + pick(ring * 12 + lap, 75, 20000000)) * (100 + 2 * place) // 100,
       500 + pick(ring, 76, 9000), pick(ring, 77, scaled(800)), pick(ring * 12 + lap, 78, scaled(120000))
FROM members, range(12) l(lap);

CREATE TABLE consignments AS
SELECT i + 1 AS consignment_id,
       code('OF', skewed(i // 2, 79, 48, 1.8), 2) AS office_code, (1 + i)::BIGINT % 2 + i // 2 * 10 AS entry_no,
       shipper_id, consignee_id,
       TIMESTAMP '2025-01-01' + to_seconds(moment) AS lodged_at,
       hs(good) AS hs_code,
       CASE WHEN pick(i, 80, 40) > 0
            THEN one_of(CASE WHEN pick(i, 81, 5) = 0 THEN i ELSE shipper_id END, 23, countries()) END AS origin_country,
       one_of(i, 82, ['import', 'export', 'transit', 'warehouse', 'reexport', 'temporary']) AS regime,
       money(cents) AS declared_value,
       CASE WHEN pick(i, 83, 8) > 0 THEN money(cents * skewed(i, 84, 25, 2) // 100) END AS duty_paid,
       kg::INTEGER AS gross_kg,
       CASE WHEN pick(i, 85, 7) > 0 THEN code('BR-', broker, 6) END AS broker_code,
       CASE WHEN pick(i, 86, 6) > 0 THEN code('CU', box, 9) END AS container_no,
       CASE WHEN pick(i, 87, 3) > 0 THEN code('V', skewed(i, 88, scaled(400), 1.3), 6) END AS vessel_code,
       CASE WHEN pick(i, 87, 3) > 0 THEN (1 + moment // 1576800)::INTEGER END AS voyage_no,
       CASE WHEN pick(i, 89, 15) > 0 THEN
           one_of(i, 90, ['new ', 'assorted ', 'used ', 'Bulk ', 'SAMPLE ', 'returned '])
           || one_of(i, 91, ['parts', 'garments', 'fittings', 'phones', 'scrap', 'gifts', 'personal effects'])
           || ' lot ' || pick(i, 92, 500) END AS description
FROM moves ORDER BY moment, i;

CREATE TABLE inspections AS
SELECT office_code, entry_no, visit::INTEGER AS visit,
       office_code || code('/', skewed(i, 93, scaled(10) // 4, 1.3), 4) AS badge,
       lodged_at + to_seconds(visit * 90000 + pick(i, 94, 80000)) AS inspected_at,
       CASE WHEN pick(i, 95, 25) > 0
            THEN one_of(i, 96, ['clear', 'clear', 'paperwork', 'undervalued', 'misdescribed', 'seized']) END AS outcome,
       CASE WHEN pick(i, 97, 3) > 0 THEN (gross_kg * (95 + skewed(i, 98, 80, 5)) // 100)::INTEGER END AS found_kg,
       CASE WHEN pick(i, 99, 5) = 0 THEN money(10000 + skewed(i, 100, 3000000, 3)) END AS penalty
FROM (SELECT *, consignment_id * 2 + visit AS i FROM consignments, range(1, 3) v(visit)
      WHERE pick(consignment_id, 101, 100) < CASE visit WHEN 1 THEN 8 ELSE 1 END)
ORDER BY i;

CREATE TABLE refund_claims AS
SELECT consignment_id * 3 + copy AS claim_id,
       CASE WHEN copy = 0 THEN shipper_id ELSE consignee_id END AS trader_id, office_code,
       CASE WHEN pick(i, 102, 20) > 0 THEN entry_no + (pick(i, 103, 30) = 0)::INTEGER * 5 END AS entry_no,
       lodged_at::DATE + (1 + skewed(i, 104, 60, 2))::INTEGER AS filed_on,
       (declared_value * (5 + pick(i, 105, 18)) * 0.01)::DECIMAL(14, 2) AS amount,
       one_of(i, 106, ['paid', 'pending', 'rejected', 'withdrawn']) AS status,
       code('AC', CASE WHEN ring IS NOT NULL AND copy = 0 THEN pick(ring, 107, scaled(150000))
                       ELSE pick(CASE WHEN copy = 0 THEN shipper_id ELSE consignee_id END, 108, scaled(150000))
                  END, 10) AS payout_account
FROM (SELECT *, consignment_id * 2 + copy AS i FROM consignments, range(2) v(copy)) c
LEFT JOIN fronts ON fronts.trader_id = shipper_id
WHERE pick(consignment_id, 109, 100) < CASE WHEN copy = 1 THEN 1 WHEN ring IS NULL THEN 9 ELSE 45 END
ORDER BY i;

CREATE TABLE container_events AS
SELECT i + 1 AS event_id, code('CU', box, 9) AS container_no,
       TIMESTAMP '2025-01-01' + to_seconds(i * 31536000 // scaled(400000)) AS event_at,
       code('P', skewed(i, 110, 160, 2), 3) AS port_code,
       one_of(i, 111, ['gate_in', 'loaded', 'discharged', 'gate_out', 'transshipped', 'resealed']) AS kind,
       CASE WHEN pick(i, 112, 10) > 0 THEN code('S', box * 3 + skewed(i, 113, 3, 6), 10) END AS seal_no
FROM (SELECT i, pick(i, 114, scaled(120000)) AS box FROM range(scaled(400000)) r(i));
