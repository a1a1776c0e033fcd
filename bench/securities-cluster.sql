-- The tables of securities.sql as Spark SQL views, so that a cluster can make them at any size.
-- ${rows} is the number of trades, and ${seed} picks the data. large_tables.py works out the other counts.
--
-- Only the first two functions differ from that script, as test_large_tables.py shows. Spark lacks DuckDB's hash, and
-- time here rises with the row's number, so that the rows come in order of time without a sort.
CREATE TEMPORARY FUNCTION draw(i BIGINT, salt STRING, n BIGINT) RETURNS BIGINT
RETURN pmod(xxhash64(i, salt, ${seed}), n);

CREATE TEMPORARY FUNCTION second_of(deal BIGINT, salt STRING, row_count BIGINT) RETURNS BIGINT
RETURN deal * 180 * 86400 DIV row_count;

CREATE TEMPORARY FUNCTION skewed(i BIGINT, salt STRING, n BIGINT) RETURNS BIGINT
RETURN floor(pow(draw(i, salt, 1000000000) / 1e9, 2) * n);

CREATE TEMPORARY FUNCTION one_of(i BIGINT, salt STRING, choices ARRAY<STRING>) RETURNS STRING
RETURN choices[CAST(skewed(i, salt, size(choices)) AS INT)];

CREATE TEMPORARY FUNCTION moment(seconds BIGINT) RETURNS TIMESTAMP_NTZ
RETURN TIMESTAMP_NTZ '2026-01-01 00:00:00' + seconds * INTERVAL 1 SECOND;

CREATE TEMPORARY FUNCTION isin_of(i BIGINT) RETURNS STRING RETURN 'XS' || lpad(CAST(i AS STRING), 10, '0');

CREATE TEMPORARY FUNCTION firm_of(portfolio BIGINT) RETURNS STRING
RETURN 'F' || lpad(CAST(portfolio % 211 AS STRING), 3, '0');

CREATE TEMPORARY FUNCTION book_of(portfolio BIGINT) RETURNS INT RETURN portfolio DIV 211;

CREATE TEMPORARY FUNCTION any_country(i BIGINT, salt STRING) RETURNS STRING
RETURN one_of(i, salt, array('GB', 'US', 'DE', 'CH', 'SG', 'AE', 'CY', 'KY'));

-- Who deals with whom, as securities.sql describes it. A planted ring is one deal, and any other row is its own.
CREATE TEMPORARY FUNCTION ring_size(i BIGINT, salt STRING) RETURNS BIGINT RETURN 2 + draw(i DIV 100, salt || 'size', 4);

CREATE TEMPORARY FUNCTION deal_of(i BIGINT, salt STRING) RETURNS BIGINT
RETURN if(i % 100 < ring_size(i, salt), i - i % 100, i);

CREATE TEMPORARY FUNCTION giver_of(i BIGINT, salt STRING, members BIGINT) RETURNS BIGINT
RETURN if(i % 100 < ring_size(i, salt) OR i % 100 >= 70, draw(i, salt, members), skewed(i, salt, members));

CREATE TEMPORARY FUNCTION taker_of(i BIGINT, salt STRING, members BIGINT, deal BIGINT, giver BIGINT) RETURNS BIGINT
RETURN CASE WHEN i % 100 < ring_size(i, salt) THEN draw(deal + (i % 100 + 1) % ring_size(i, salt), salt, members)
            WHEN i % 100 >= 70 THEN least(members - 1, giver DIV 16 * 16 + draw(i, 'neighbour', 16))
            ELSE skewed(i, salt || 'taker', members) END;

CREATE TEMPORARY FUNCTION instrument_of(i BIGINT, instruments BIGINT, deal BIGINT, giver BIGINT) RETURNS BIGINT
RETURN if(i % 100 >= 70, draw(giver DIV 16, 'favourite', instruments), skewed(deal, 'isin', instruments));

CREATE TEMPORARY FUNCTION time_of(i BIGINT, salt STRING, row_count BIGINT, deal BIGINT) RETURNS TIMESTAMP_NTZ
RETURN moment(second_of(deal, salt, row_count) + (i - deal) * 420);

CREATE TEMPORARY FUNCTION quantity_of(deal BIGINT, salt STRING) RETURNS INT
RETURN 10 + 10 * skewed(deal, salt || 'quantity', 1000);

CREATE TEMPORARY VIEW firms AS
SELECT firm_of(id) AS firm_code, any_country(id, 'firm') AS home_country,
       one_of(id, 'licence', array('broker', 'bank', 'proprietary', 'introducer')) AS licence
FROM range(0, 211, 1, 1);

CREATE TEMPORARY VIEW investors AS
SELECT id AS investor_id, if(draw(id, 'stateless', 25) > 0, any_country(id, 'investor'), NULL) AS domicile,
       one_of(id, 'form', array('person', 'company', 'fund', 'trust')) AS legal_form,
       CAST(if(draw(id, 'unrated', 10) > 0, skewed(id, 'risk', 100), NULL) AS INT) AS risk_score,
       if(draw(id, 'advised', 3) = 0, 'ADV-' || skewed(id, 'adviser', ${adviser_count}), NULL) AS adviser_ref
FROM range(${investor_count});

CREATE TEMPORARY VIEW portfolios AS
SELECT id AS portfolio_id, firm_of(id) AS firm_code, book_of(id) AS book_no,
       if(draw(id, 'shared', 4) = 0, draw(id DIV 16, 'circle', ${investor_count}), skewed(id, 'owner', ${investor_count})) AS investor_id,
       one_of(id, 'mandate', array('execution', 'advisory', 'discretionary', 'nominee')) AS mandate,
       date_sub(DATE '2026-01-01', CAST(skewed(id, 'opened', 3000) AS INT)) AS opened_on
FROM range(${portfolio_count});

CREATE TEMPORARY VIEW instruments AS
SELECT isin_of(id) AS isin, id DIV 3 AS issuer_id,
       one_of(id, 'class', array('share', 'bond', 'warrant', 'receipt')) AS asset_class,
       one_of(id DIV 3, 'sector', array('finance', 'energy', 'mining', 'biotech', 'property', 'shipping')) AS sector
FROM range(${instrument_count});

CREATE TEMPORARY VIEW trades AS
WITH deals AS (SELECT id, deal_of(id, 'trade') AS deal, giver_of(id, 'trade', ${portfolio_count}) AS giver FROM range(${rows})),
     dealings AS (SELECT *, instrument_of(id, ${instrument_count}, deal, giver) AS instrument FROM deals)
SELECT id AS trade_id, if(id % 100 = 50, 0, giver) AS seller_id, taker_of(id, 'trade', ${portfolio_count}, deal, giver) AS buyer_id,
       isin_of(instrument) AS isin, time_of(id, 'trade', ${rows}, deal) AS traded_at, quantity_of(deal, 'trade') AS quantity,
       CAST(CAST((5 + draw(instrument, 'price', 200)) * if(draw(id, 'off', 200) = 0, 150, 97 + draw(id, 'tick', 7)) AS INT) * 0.01
            AS DECIMAL(10, 2)) AS price,
       if(draw(deal, 'unreported', 20) > 0, one_of(deal, 'venue', array('XLON', 'XNYS', 'XETR', 'OTC', 'DARK')), NULL) AS venue
FROM dealings;

CREATE TEMPORARY VIEW deliveries AS
WITH deals AS (SELECT id, deal_of(id, 'delivery') AS deal, giver_of(id, 'delivery', ${portfolio_count}) AS giver FROM range(${delivery_count})),
     dealings AS (SELECT *, taker_of(id, 'delivery', ${portfolio_count}, deal, giver) AS taker FROM deals)
SELECT id AS delivery_id, firm_of(giver) AS from_firm, book_of(giver) AS from_book, firm_of(taker) AS to_firm,
       book_of(taker) AS to_book, isin_of(instrument_of(id, ${instrument_count}, deal, giver)) AS isin,
       time_of(id, 'delivery', ${delivery_count}, deal) AS settled_at, quantity_of(deal, 'delivery') AS quantity,
       if(draw(id, 'blank', 8) > 0, one_of(deal, 'reason', array('sale', 'loan', 'collateral', 'gift')), NULL) AS reason
FROM dealings;

CREATE TEMPORARY VIEW calls AS
WITH deals AS (SELECT id, deal_of(id, 'call') AS deal, giver_of(id, 'call', ${investor_count}) AS giver FROM range(${call_count}))
SELECT id AS call_id, giver AS caller_id,
       if(draw(id, 'withheld', 30) > 0, taker_of(id, 'call', ${investor_count}, deal, giver), NULL) AS callee_id,
       time_of(id, 'call', ${call_count}, deal) AS called_at, quantity_of(deal, 'call') AS duration_s,
       one_of(deal, 'medium', array('desk', 'chat', 'mobile', 'video')) AS medium,
       if(draw(deal, 'mention', 3) > 0, isin_of(instrument_of(id, ${instrument_count}, deal, giver)), NULL) AS isin
FROM deals;

CREATE TEMPORARY VIEW closing_prices AS
SELECT isin_of(id DIV 180) AS isin, date_add(DATE '2026-01-01', CAST(id % 180 AS INT)) AS price_date,
       CAST(CAST((5 + draw(id DIV 180, 'price', 200)) * (98 + draw(id, 'close', 5)) AS INT) * 0.01 AS DECIMAL(10, 2)) AS close_price
FROM range(${instrument_count} * 180) WHERE draw(id, 'suspended', 40) > 0;

CREATE TEMPORARY VIEW announcements AS
SELECT id AS announcement_id, draw(id, 'announcer', ${instrument_count}) DIV 3 AS issuer_id,
       moment(draw(id, 'news', 180 * 86400)) AS announced_at,
       one_of(id, 'topic', array('results', 'warning', 'placing', 'takeover')) AS topic
FROM range(${announcement_count});

CREATE TEMPORARY VIEW insiders AS
SELECT draw(id, 'favourite', ${instrument_count}) DIV 3 AS issuer_id, draw(id, 'circle', ${investor_count}) AS investor_id,
       one_of(id, 'capacity', array('employee', 'director', 'lawyer', 'auditor')) AS capacity
FROM range(${insider_count});

CREATE TEMPORARY VIEW referrals AS
SELECT id AS referral_id, draw(id, 'referred', ${portfolio_count}) AS portfolio_id,
       if(draw(id, 'unnamed', 5) > 0, draw(id, 'suspect', ${investor_count}), NULL) AS investor_id,
       one_of(id, 'offence', array('wash', 'insider', 'ramping', 'mirror')) AS offence,
       moment(draw(id, 'referral', 180 * 86400)) AS referred_at
FROM range(${referral_count});
