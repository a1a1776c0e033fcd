-- A market-surveillance warehouse: 180 days of securities trading, about 1.5 million fact rows for each unit of scale.
CREATE TEMP MACRO scaled(n) AS greatest(64, (n * getvariable('scale'))::BIGINT);
CREATE TEMP MACRO draw(i, salt, n) AS (hash(concat(salt, ':', i, ':', getvariable('seed'))) % n::UBIGINT)::BIGINT;
CREATE TEMP MACRO skewed(i, salt, n) AS floor(pow(draw(i, salt, 1000000000) / 1e9, 2) * n)::BIGINT;
CREATE TEMP MACRO one_of(i, salt, choices) AS choices[1 + skewed(i, salt, len(choices))];
CREATE TEMP MACRO moment(seconds) AS TIMESTAMP '2026-01-01' + to_seconds(seconds);
CREATE TEMP MACRO any_moment(i, salt) AS moment(draw(i, salt, 180 * 86400));
CREATE TEMP MACRO isin_of(i) AS printf('XS%010d', i);
CREATE TEMP MACRO firm_of(portfolio) AS printf('F%03d', portfolio % 211);
CREATE TEMP MACRO book_of(portfolio) AS (portfolio // 211)::INTEGER;
CREATE TEMP MACRO any_country(i, salt) AS one_of(i, salt, ['GB', 'US', 'DE', 'CH', 'SG', 'AE', 'CY', 'KY']);

-- Who deals with whom. Of each 100 rows, the first two to five are a planted ring, in order of time. The last 30 stay
-- inside a circle of 16 neighbours, which has a favourite instrument. The rest favour low numbers, which become hubs.
CREATE TEMP MACRO dealings(salt, row_count, members) AS TABLE
WITH slots AS (
    SELECT i, i % 100 AS slot, 2 + draw(i // 100, salt || 'size', 4) AS ring_size, slot < ring_size AS planted,
           if(planted, i - slot, i) AS deal
    FROM range(row_count) AS numbers(i)
)
SELECT i, slot, deal,
       if(planted OR slot >= 70, draw(i, salt, members), skewed(i, salt, members)) AS giver,
       CASE WHEN planted THEN draw(deal + (slot + 1) % ring_size, salt, members)
            WHEN slot >= 70 THEN least(members - 1, giver // 16 * 16 + draw(i, 'neighbour', 16))
            ELSE skewed(i, salt || 'taker', members) END AS taker,
       if(slot >= 70, draw(giver // 16, 'favourite', scaled(1000)), skewed(deal, 'isin', scaled(1000))) AS instrument,
       moment(draw(deal, salt || 'time', 180 * 86400) + (i - deal) * 420) AS happened_at,
       (10 + 10 * skewed(deal, salt || 'quantity', 1000))::INTEGER AS quantity
FROM slots;

CREATE TABLE firms AS
SELECT firm_of(i) AS firm_code, any_country(i, 'firm') AS home_country,
       one_of(i, 'licence', ['broker', 'bank', 'proprietary', 'introducer']) AS licence
FROM range(211) AS numbers(i);

CREATE TABLE investors AS
SELECT i AS investor_id, if(draw(i, 'stateless', 25) > 0, any_country(i, 'investor'), NULL) AS domicile,
       one_of(i, 'form', ['person', 'company', 'fund', 'trust']) AS legal_form,
       if(draw(i, 'unrated', 10) > 0, skewed(i, 'risk', 100), NULL)::INTEGER AS risk_score,
       if(draw(i, 'advised', 3) = 0, 'ADV-' || skewed(i, 'adviser', scaled(2000)), NULL) AS adviser_ref
FROM range(scaled(25000)) AS numbers(i);

CREATE TABLE portfolios AS
SELECT i AS portfolio_id, firm_of(i) AS firm_code, book_of(i) AS book_no,
       if(draw(i, 'shared', 4) = 0, draw(i // 16, 'circle', scaled(25000)), skewed(i, 'owner', scaled(25000))) AS investor_id,
       one_of(i, 'mandate', ['execution', 'advisory', 'discretionary', 'nominee']) AS mandate,
       DATE '2026-01-01' - skewed(i, 'opened', 3000)::INTEGER AS opened_on
FROM range(scaled(40000)) AS numbers(i);

CREATE TABLE instruments AS
SELECT isin_of(i) AS isin, i // 3 AS issuer_id, one_of(i, 'class', ['share', 'bond', 'warrant', 'receipt']) AS asset_class,
       one_of(i // 3, 'sector', ['finance', 'energy', 'mining', 'biotech', 'property', 'shipping']) AS sector
FROM range(scaled(1000)) AS numbers(i);

-- Portfolio 0 is an underwriter, which makes one sale in a hundred. One price in 200 is far from the market.
CREATE TABLE trades AS
SELECT i AS trade_id, if(slot = 50, 0, giver) AS seller_id, taker AS buyer_id, isin_of(instrument) AS isin,
       happened_at AS traded_at, quantity,
       ((5 + draw(instrument, 'price', 200)) * if(draw(i, 'off', 200) = 0, 150, 97 + draw(i, 'tick', 7)) * 0.01)::DECIMAL(10, 2) AS price,
       if(draw(deal, 'unreported', 20) > 0, one_of(deal, 'venue', ['XLON', 'XNYS', 'XETR', 'OTC', 'DARK']), NULL) AS venue
FROM dealings('trade', scaled(1000000), scaled(40000)) ORDER BY traded_at, trade_id;

CREATE TABLE deliveries AS
SELECT i AS delivery_id, firm_of(giver) AS from_firm, book_of(giver) AS from_book, firm_of(taker) AS to_firm,
       book_of(taker) AS to_book, isin_of(instrument) AS isin, happened_at AS settled_at, quantity,
       if(draw(i, 'blank', 8) > 0, one_of(deal, 'reason', ['sale', 'loan', 'collateral', 'gift']), NULL) AS reason
FROM dealings('delivery', scaled(300000), scaled(40000)) ORDER BY settled_at, delivery_id;

CREATE TABLE calls AS
SELECT i AS call_id, giver AS caller_id, if(draw(i, 'withheld', 30) > 0, taker, NULL) AS callee_id,
       happened_at AS called_at, quantity AS duration_s, one_of(deal, 'medium', ['desk', 'chat', 'mobile', 'video']) AS medium,
       if(draw(deal, 'mention', 3) > 0, isin_of(instrument), NULL) AS isin
FROM dealings('call', scaled(200000), scaled(25000)) ORDER BY called_at, call_id;

CREATE TABLE closing_prices AS
SELECT isin_of(i // 180) AS isin, DATE '2026-01-01' + (i % 180)::INTEGER AS price_date,
       ((5 + draw(i // 180, 'price', 200)) * (98 + draw(i, 'close', 5)) * 0.01)::DECIMAL(10, 2) AS close_price
FROM range(scaled(1000) * 180) AS numbers(i) WHERE draw(i, 'suspended', 40) > 0;

CREATE TABLE announcements AS
SELECT i AS announcement_id, draw(i, 'announcer', scaled(1000)) // 3 AS issuer_id, any_moment(i, 'news') AS announced_at,
       one_of(i, 'topic', ['results', 'warning', 'placing', 'takeover']) AS topic
FROM range(scaled(2000)) AS numbers(i);

-- An insider of the issuer of each circle's favourite instrument owns some of the circle's portfolios.
CREATE TABLE insiders AS
SELECT draw(i, 'favourite', scaled(1000)) // 3 AS issuer_id, draw(i, 'circle', scaled(25000)) AS investor_id,
       one_of(i, 'capacity', ['employee', 'director', 'lawyer', 'auditor']) AS capacity
FROM range(scaled(1500)) AS numbers(i);

CREATE TABLE referrals AS
SELECT i AS referral_id, draw(i, 'referred', scaled(40000)) AS portfolio_id,
       if(draw(i, 'unnamed', 5) > 0, draw(i, 'suspect', scaled(25000)), NULL) AS investor_id,
       one_of(i, 'offence', ['wash', 'insider', 'ramping', 'mirror']) AS offence, any_moment(i, 'referral') AS referred_at
FROM range(scaled(3000)) AS numbers(i);
