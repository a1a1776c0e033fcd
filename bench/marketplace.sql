-- Second-hand marketplace. Run first: SET VARIABLE scale = 1;  (one million orders per unit)
CREATE OR REPLACE TEMP MACRO sized(n) AS CAST(n * getvariable('scale') AS BIGINT);
CREATE OR REPLACE TEMP MACRO pick(i, salt, n) AS CAST(hash(xor(hash(i), hash(salt))) % CAST(n AS UBIGINT) AS BIGINT);
CREATE OR REPLACE TEMP MACRO skewed(i, salt, n) AS pick(i, salt, 10000) * pick(i, salt, 10000) * n // 100000000;
CREATE OR REPLACE TEMP MACRO handle_of(a) AS ['vintage_', 'attic.', 'deal', 'the_reseller_'][1 + a % 4] || CAST(a AS VARCHAR);
CREATE OR REPLACE TEMP MACRO neighbour(a, k) AS a // 50 * 50 + (a + 1 + k) % 50;
CREATE OR REPLACE TEMP MACRO ring_member(r, pos) AS sized(1000) + pick(r % sized(1500), 'ring', sized(98000)) + pos;
CREATE OR REPLACE TEMP MACRO at_second(s) AS TIMESTAMP '2025-01-01 00:00:00' + to_seconds(s);

CREATE OR REPLACE TABLE categories AS
SELECT CAST(i AS INTEGER) AS category_id, 'category ' || i AS category_name,
       ['electronics', 'fashion', 'collectibles', 'home', 'jewellery', 'sports'][1 + i % 6] AS department,
       CASE WHEN i % 5 = 0 THEN 'high' WHEN i % 5 = 1 THEN 'medium' WHEN i % 29 = 28 THEN NULL ELSE 'low' END AS risk,
       CAST(40 + pick(i, 'price', 260) AS DECIMAL(10,2)) AS typical_price,
       CAST((3 + i % 7) * 0.01 AS DECIMAL(4,2)) AS fee_rate
FROM range(60) t(i);

CREATE OR REPLACE TABLE accounts AS
SELECT i AS account_id, handle_of(i) AS handle,
       CASE WHEN pick(i, 'cn', 40) > 0 THEN ['DE','DE','DE','FR','FR','GB','PL','NL','ES','LT'][1 + pick(i // 25, 'c', 10)] END AS country,
       CASE WHEN i < sized(50) OR pick(i, 'tier', 50) = 0 THEN 'pro' WHEN pick(i, 'tier', 50) < 9 THEN 'plus' ELSE 'private' END AS tier,
       pick(i, 'kyc', 10) < 7 AS id_verified,
       at_second(-pick(i, 'born', 86400 * 900)) AS created_at,
       CASE WHEN pick(i, 'pn', 15) > 0 THEN 'P' || lpad(CAST(i // 50 AS VARCHAR), 6, '0') END AS postcode,
       CAST(CASE WHEN pick(i, 'hh', 4) = 0 THEN 100 + i % 50 // 5 ELSE 1 + pick(i, 'house', 90) END AS VARCHAR) AS house_no,
       CASE WHEN pick(i, 'rn', 10) < 4 THEN CASE WHEN pick(i, 'rh', 8) = 0 THEN skewed(i, 'ref', sized(500)) ELSE neighbour(i, pick(i, 'ref', 6)) END END AS referred_by
FROM range(sized(100000)) t(i);

CREATE OR REPLACE TABLE orders AS
WITH ids AS (SELECT CASE WHEN i % 250 = 249 THEN i - 1 ELSE i END AS i FROM range(sized(980000)) t(i)),
b AS (SELECT i, CASE WHEN pick(i, 'bh', 200) = 0 THEN skewed(i, 'b', sized(50))
                     WHEN pick(i, 'bh', 200) < 12 THEN skewed(i, 'b', sized(4000))
                     ELSE pick(i, 'b', sized(100000)) END AS buyer FROM ids),
p AS (SELECT i, i // 5 AS r, i % 5 AS pos, 3 + (i // 5) % 3 AS len FROM range(sized(20000)) t(i)),
raw AS (
  SELECT i, CASE WHEN pick(i, 'guest', 70) > 0 THEN buyer END AS buyer_id,
         CASE WHEN pick(i, 'sh', 100) < 7 THEN skewed(i, 's', sized(50))
              WHEN pick(i, 'sh', 100) < 37 THEN neighbour(buyer, pick(i, 's', 49))
              ELSE pick(i, 's', sized(100000)) END AS seller_id,
         pick(i, 'item', sized(700000)) AS item,
         300 + pick(i, 'a1', 400) * pick(i, 'a2', 150) + CASE WHEN pick(i, 'big', 25) = 0 THEN pick(i, 'a3', 250000) ELSE 0 END AS cents,
         i * (86400 * 180) // sized(980000) + pick(i, 't', 7200) AS sec
  FROM b
  UNION ALL
  SELECT sized(980000) + i, ring_member(r, pos % len), ring_member(r, (pos + 1) % len), sized(700000) + r,
         20000 + pick(r, 'ra', 160) * 1000 - pos * pick(r, 'cut', 4) * 100,
         pick(r, 'rt', 86400 * 170) + pos * (1800 + pick(r, 'gap', 86400))
  FROM p)
SELECT i AS order_id, buyer_id, seller_id, 'ITM-' || lpad(CAST(item AS VARCHAR), 9, '0') AS item_ref,
       CAST(CASE WHEN pick(i, 'catn', 50) > 0 THEN pick(item, 'cat', 60) END AS INTEGER) AS category_id,
       CASE WHEN pick(i, 'an', 200) > 0 THEN CAST(cents * 0.01 AS DECIMAL(12,2)) END AS amount,
       at_second(sec) AS ordered_at,
       CASE WHEN pick(i, 'st', 100) < 84 THEN 'completed' WHEN pick(i, 'st', 100) < 91 THEN 'cancelled' WHEN pick(i, 'st', 100) < 97 THEN 'refunded' ELSE 'disputed' END AS status,
       ['parcel', 'parcel', 'locker', 'pickup'][1 + pick(i, 'del', 4)] AS delivery,
       CASE WHEN pick(i, 'pr', 8) = 0 THEN 'PROMO' || skewed(i, 'code', 40) END AS promo_code
FROM raw ORDER BY ordered_at, order_id;

CREATE OR REPLACE TABLE wallet_sends AS
WITH b AS (SELECT i, pick(i, 'wf', sized(100000)) AS f FROM range(sized(290000)) t(i)),
p AS (SELECT i, i // 5 AS r, i % 5 AS pos, 3 + (i // 5) % 3 AS len FROM range(sized(10000)) t(i)),
raw AS (
  SELECT i, f, CASE WHEN pick(i, 'wh', 100) < 6 THEN skewed(i, 'wt', sized(150))
                    WHEN pick(i, 'wh', 100) < 60 THEN neighbour(f, pick(i, 'wt', 49))
                    ELSE pick(i, 'wt', sized(100000)) END AS t,
         500 + pick(i, 'w1', 300) * pick(i, 'w2', 250) AS cents, pick(i, 'ws', 86400 * 180) AS sec FROM b
  UNION ALL
  SELECT sized(290000) + i, ring_member(r, (len - pos % len) % len), ring_member(r, len - 1 - pos % len),
         19000 + pick(r, 'ra', 160) * 1000 - pos * 200, pick(r, 'rt', 86400 * 170) + 86400 * 2 + pos * 30000 FROM p)
SELECT ['north', 'south', 'west'][1 + i % 3] AS ledger, i // 3 AS entry_no, handle_of(f) AS from_handle,
       CASE WHEN pick(i, 'ext', 30) > 0 THEN handle_of(t) END AS to_handle,
       CAST(cents * 0.01 AS DECIMAL(12,2)) AS amount, at_second(sec) AS sent_at,
       ['gift', 'gift', 'shipping', 'goodwill', NULL][1 + pick(i, 'kind', 5)] AS purpose, pick(i, 'rev', 25) = 0 AS reversed
FROM raw;

CREATE OR REPLACE TABLE logins AS
WITH b AS (SELECT i, CASE WHEN pick(i, 'lh', 50) = 0 THEN skewed(i, 'la', sized(50)) ELSE pick(i, 'la', sized(100000)) END AS a FROM range(sized(500000)) t(i))
SELECT a AS account_id,
       CASE WHEN pick(i, 'd', 100) < 3 THEN NULL WHEN pick(i, 'd', 100) < 4 THEN 'kiosk-' || skewed(i, 'k', sized(30))
            WHEN pick(i, 'd', 100) < 16 THEN 'tab-' || (a // 6) ELSE 'phone-' || a || '-' || pick(i, 'dn', 2) END AS device_id,
       at_second(pick(i, 'lt', 86400 * 180)) AS seen_at, pick(i, 'vpn', 12) = 0 AS via_vpn
FROM b;

CREATE OR REPLACE TABLE reviews AS
SELECT order_id, buyer_id AS reviewer_id, seller_id AS reviewee_id,
       CAST([5, 5, 5, 5, 5, 5, 4, 4, 3, 1][1 + pick(order_id, 'stars', 10)] AS INTEGER) AS stars,
       ordered_at + to_seconds(60 + skewed(order_id, 'lag', 86400 * 10)) AS posted_at, pick(order_id, 'txt', 3) = 0 AS has_text
FROM orders WHERE buyer_id IS NOT NULL AND status <> 'cancelled' AND (pick(order_id, 'rv', 10) < 4 OR order_id >= sized(980000));

CREATE OR REPLACE TABLE watchlist AS
SELECT CASE WHEN i % 4 = 0 THEN ring_member(i // 4, 0) ELSE sized(50) + pick(i, 'wl', sized(99950)) END AS account_id,
       ['chargeback', 'counterfeit', 'shill', 'police_request', 'promo_abuse'][1 + pick(i, 'why', 5)] AS reason,
       CAST(1 + pick(i, 'sev', 5) AS INTEGER) AS severity,
       DATE '2024-11-01' + CAST(pick(i, 'add', 200) AS INTEGER) AS added_on,
       CASE WHEN pick(i, 'clr', 4) = 0 THEN DATE '2024-11-15' + CAST(pick(i, 'add', 200) + pick(i, 'len', 60) AS INTEGER) END AS cleared_on
FROM range(sized(1200)) t(i);
