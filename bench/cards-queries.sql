-- c01-velocity
WITH w AS (SELECT card_token, auth_ts, count(*) OVER (PARTITION BY card_token ORDER BY auth_ts RANGE BETWEEN INTERVAL 1 HOUR PRECEDING AND
  CURRENT ROW) n, sum(amount) OVER (PARTITION BY card_token ORDER BY auth_ts RANGE BETWEEN INTERVAL 24 HOURS PRECEDING AND CURRENT ROW) s
  FROM auths WHERE outcome='approved') SELECT c.holder_id, max(n) peak, max(s) spend FROM w JOIN cards c USING (card_token) WHERE n>=3
  GROUP BY c.holder_id;

-- c02-sessions
WITH g AS (SELECT holder_id, login_ts, login_id, device_id, success, CASE WHEN login_ts > lag(login_ts) OVER (PARTITION BY holder_id ORDER
  BY login_ts, login_id) + INTERVAL 6 HOURS THEN 1 ELSE 0 END b FROM logins), s AS (SELECT *, sum(b) OVER (PARTITION BY holder_id ORDER BY
  login_ts, login_id) sid FROM g), t AS (SELECT holder_id, sid, count(*) n, count(DISTINCT device_id) d, sum(CASE WHEN success THEN 0 ELSE
  1 END) f FROM s GROUP BY holder_id, sid) SELECT h.country, count(*) sessions, max(d) d FROM t JOIN holders h USING (holder_id) WHERE
  f>=1 AND d>=2 GROUP BY h.country;

-- c03-islands
WITH d AS (SELECT DISTINCT card_token, CAST(auth_ts AS DATE) dt FROM auths WHERE entry_mode IN ('atm','keyed')), i AS (SELECT card_token,
  dt, dt - CAST(row_number() OVER (PARTITION BY card_token ORDER BY dt) AS INT) grp FROM d) SELECT card_token, min(dt) a, max(dt) b,
  count(*) n FROM i GROUP BY card_token, grp HAVING count(*)>=4;

-- c04-last-login
WITH big AS (SELECT a.auth_id, a.auth_ts, a.device_id, a.amount, c.holder_id FROM auths a JOIN cards c ON c.card_token=a.card_token WHERE
  a.amount>1500 AND a.entry_mode='ecom'), r AS (SELECT b.*, l.agent, row_number() OVER (PARTITION BY b.auth_id ORDER BY l.login_ts DESC,
  l.login_id) rn FROM big b LEFT JOIN logins l ON l.holder_id=b.holder_id AND l.login_ts<=b.auth_ts AND l.success) SELECT
  regexp_extract(agent,'[(]([A-Za-z0-9]+)',1) os, count(*) n, sum(amount) s FROM r WHERE rn=1 GROUP BY 1;

-- c05-median-mcc
WITH x AS (SELECT m.mcc, a.merchant_id, CAST(a.amount AS DOUBLE) v FROM auths a JOIN merchants m ON m.merchant_id=a.merchant_id WHERE
  a.outcome='approved'), p AS (SELECT mcc, median(v) med, percentile(v,0.99) p99 FROM x GROUP BY mcc) SELECT x.merchant_id, count(*) n
  FROM x JOIN p ON p.mcc=x.mcc WHERE x.v>p.p99+0.001 AND x.v>5*p.med GROUP BY x.merchant_id HAVING count(*)>=5;

-- c06-zscore
WITH s AS (SELECT card_token, avg(CAST(amount AS DOUBLE)) mu, stddev_samp(amount) sd, count(*) n FROM auths WHERE auth_ts<TIMESTAMP
  '2026-03-01 00:00:00' GROUP BY card_token HAVING count(*)>=10) SELECT a.auth_id, a.amount, round((a.amount-s.mu)/s.sd,2) z FROM auths a
  JOIN s ON s.card_token=a.card_token WHERE a.auth_ts>=TIMESTAMP '2026-03-01 00:00:00' AND s.sd>0 AND (a.amount-s.mu)/nullif(s.sd,0)>5;

-- c07-many-distinct
SELECT a.merchant_id, count(DISTINCT a.card_token) cards, count(DISTINCT a.device_id) devs, count(DISTINCT c.bin) bins, count(*) FILTER
  (WHERE a.outcome='declined') dec FROM auths a JOIN cards c ON a.card_token=c.card_token WHERE a.amount<20 GROUP BY a.merchant_id HAVING
  count(DISTINCT a.card_token)>100;

-- c08-travel
WITH p AS (SELECT a.auth_id, a.card_token, a.auth_ts, m.lat, m.lon, m.country FROM auths a JOIN merchants m ON m.merchant_id=a.merchant_id
  WHERE a.entry_mode IN ('chip','atm')) SELECT x.card_token, count(*) n FROM p x JOIN p y ON x.card_token=y.card_token AND
  y.auth_ts>x.auth_ts AND y.auth_ts<=x.auth_ts+INTERVAL 2 HOURS WHERE x.country<>y.country AND
  12742*asin(sqrt(least(1,pow(sin(radians(y.lat-x.lat)/2),2)+cos(radians(x.lat))*cos(radians(y.lat))*pow(sin(radians(y.lon-x.lon)/2),2))))>3000
  GROUP BY x.card_token;

-- c09-overcapture
SELECT a.merchant_id, count(*) n, sum(s.amount-a.amount) extra FROM auths a JOIN settlements s ON s.auth_id=a.auth_id WHERE s.kind='sale'
  AND s.amount>a.amount*1.15 GROUP BY a.merchant_id HAVING count(*)>=3;

-- c10-reconcile
WITH s AS (SELECT auth_id, sum(CASE WHEN kind='sale' THEN amount ELSE -amount END) net, count(*) n FROM settlements GROUP BY auth_id), a
  AS (SELECT * FROM auths WHERE outcome='approved') SELECT CASE WHEN a.auth_id IS NULL THEN 'forced' WHEN s.auth_id IS NULL THEN 'open'
  WHEN s.n>1 THEN 'multiple' WHEN s.net<>a.amount THEN 'differs' ELSE 'ok' END state, a.currency, count(*) n,
  sum(coalesce(s.net,0)-coalesce(a.amount,0)) gap FROM a FULL JOIN s ON s.auth_id=a.auth_id GROUP BY 1,2;

-- c11-or-identity
WITH bad AS (SELECT DISTINCT h.holder_id, h.email, h.phone FROM disputes d JOIN auths a ON a.auth_id=d.auth_id JOIN cards c ON
  c.card_token=a.card_token JOIN holders h ON h.holder_id=c.holder_id WHERE d.reason='fraud' AND h.risk>90) SELECT b.holder_id, count(*)
  linked FROM bad b JOIN holders o ON (o.email=b.email OR o.phone=b.phone) AND o.holder_id<>b.holder_id GROUP BY b.holder_id;

-- c12-normal-email
WITH e AS (SELECT holder_id, regexp_replace(lower(email),'[+][^@]*','') k FROM holders WHERE email IS NOT NULL) SELECT x.k, count(*) n,
  sum(p.amount) s FROM p2p p JOIN e x ON x.holder_id=p.sender JOIN e y ON y.holder_id=p.receiver AND
  split_part(y.k,'@',2)=split_part(x.k,'@',2) WHERE p.sender<>p.receiver GROUP BY x.k HAVING sum(p.amount)>40000;

-- c13-notin-or
SELECT entry_mode, count(*) n, sum(amount) s FROM auths WHERE amount>2000 AND (device_id NOT IN (SELECT device_id FROM logins WHERE
  success) OR merchant_id IN (SELECT merchant_id FROM merchants WHERE trade_name LIKE 'CASINO%')) GROUP BY entry_mode;

-- c14-new-device
SELECT c.product, count(*) n FROM auths a JOIN cards c ON c.card_token=a.card_token WHERE a.device_id IS NOT NULL AND a.amount>800 AND NOT
  EXISTS (SELECT 1 FROM logins l WHERE l.holder_id=c.holder_id AND l.device_id=a.device_id AND l.login_ts<a.auth_ts) AND EXISTS (SELECT 1
  FROM logins l WHERE l.holder_id=c.holder_id AND NOT l.success AND l.login_ts BETWEEN a.auth_ts-INTERVAL 1 DAY AND a.auth_ts) GROUP BY
  c.product;

-- c15-scalars
SELECT h.holder_id, (SELECT count(*) FROM logins l WHERE l.holder_id=h.holder_id AND NOT l.success) fails, (SELECT sum(amount) FROM p2p p
  WHERE p.receiver=h.holder_id) got, (SELECT max(sent_ts) FROM p2p p WHERE p.sender=h.holder_id) last_sent FROM holders h WHERE h.risk>=95
  AND h.joined_on>DATE '2025-01-01';

-- c16-setops
WITH u AS (SELECT card_token, merchant_id FROM auths WHERE month(auth_ts)=1 INTERSECT SELECT card_token, merchant_id FROM auths WHERE
  month(auth_ts)=2 EXCEPT SELECT card_token, merchant_id FROM auths WHERE month(auth_ts)=3) SELECT merchant_id, count(*) n FROM u GROUP BY
  merchant_id;

-- c17-cube
SELECT m.country, c.product, a.entry_mode, count(*) n, count(d.dispute_id) disputed, sum(a.amount) s FROM auths a JOIN cards c ON
  c.card_token=a.card_token LEFT JOIN merchants m ON m.merchant_id=a.merchant_id LEFT JOIN disputes d ON d.auth_id=a.auth_id GROUP BY CUBE
  (m.country, c.product, a.entry_mode);

-- c18-pivot
SELECT * FROM (SELECT c.bin, a.entry_mode, a.amount FROM auths a JOIN cards c ON c.card_token=a.card_token WHERE a.outcome='declined')
  PIVOT (sum(amount) FOR entry_mode IN ('chip' AS chip,'ecom' AS ecom,'atm' AS atm));

-- c19-device-lists
WITH d AS (SELECT device_id, sort_array(collect_set(holder_id)) hs FROM logins GROUP BY device_id HAVING count(DISTINCT holder_id) BETWEEN
  10 AND 40), e AS (SELECT device_id, size(hs) k, explode(hs) holder_id FROM d) SELECT h.country, count(*) n, max(k) k FROM e JOIN holders
  h ON h.holder_id=e.holder_id WHERE h.risk>50 GROUP BY h.country;

-- c20-subnet
WITH a AS (SELECT regexp_extract(ip,'^([0-9]+[.][0-9]+[.][0-9]+)',1) net, CAST(auth_ts AS DATE) d, count(*) n FROM auths WHERE
  outcome='declined' AND ip IS NOT NULL GROUP BY 1,2), l AS (SELECT
  concat_ws('.',split_part(ip,'.',1),split_part(ip,'.',2),split_part(ip,'.',3)) net, CAST(login_ts AS DATE) d, count(DISTINCT holder_id)
  hs FROM logins WHERE lower(agent) LIKE '%headless%' OR NOT success GROUP BY 1,2) SELECT a.net, sum(n) n, max(hs) hs FROM a JOIN l ON
  a.net=l.net AND a.d=l.d GROUP BY a.net;

-- c21-agg-ring
WITH e AS (SELECT sender s, receiver r, sum(amount) v, min(sent_ts) t0, max(sent_ts) t1 FROM p2p WHERE sender<>receiver GROUP BY 1,2
  HAVING sum(amount)>5000) SELECT a.s x, b.s y, c.s z, least(a.v,b.v,c.v) v FROM e a JOIN e b ON a.r=b.s JOIN e c ON b.r=c.s AND c.r=a.s
  WHERE a.s<b.s AND a.s<c.s AND a.t0<=b.t1 AND b.t0<=c.t1;

-- c22-common-point
WITH f AS (SELECT a.card_token, min(a.auth_ts) t FROM disputes d JOIN auths a USING (auth_id) WHERE d.reason='fraud' GROUP BY 1), v AS
  (SELECT a.merchant_id, count(DISTINCT a.card_token) hit FROM auths a JOIN f ON f.card_token=a.card_token AND a.auth_ts<f.t AND
  a.auth_ts>=f.t-INTERVAL 30 DAYS GROUP BY 1), t AS (SELECT merchant_id, count(DISTINCT card_token) al FROM auths GROUP BY 1) SELECT
  v.merchant_id, hit, al FROM v JOIN t USING (merchant_id) WHERE hit>=5 ORDER BY hit*1e0/al DESC, merchant_id LIMIT 100;

-- c23-mule
WITH f AS (SELECT receiver h, sent_ts t, amount i, 0 o, sender cp FROM p2p UNION ALL SELECT sender, sent_ts, 0, amount, receiver FROM p2p
  UNION ALL SELECT c.holder_id, a.auth_ts, 0, a.amount, a.merchant_id FROM auths a JOIN cards c USING (card_token) WHERE
  a.entry_mode='atm' AND a.outcome='approved'), w AS (SELECT h, CAST(date_trunc('week',t) AS DATE) wk, sum(i) i, sum(o) o, count(DISTINCT
  cp) k FROM f GROUP BY 1,2) SELECT h, count(*) nw, sum(i) i FROM w WHERE i>5000 AND o BETWEEN i*0.9 AND i*1.1 AND k>=4 GROUP BY h;

-- c24-own-shop
SELECT m.merchant_id, count(DISTINCT c.holder_id) k, sum(p.amount) back FROM auths a JOIN cards c ON c.card_token=a.card_token JOIN
  merchants m ON m.merchant_id=a.merchant_id JOIN p2p p ON p.sender=m.owner_id AND p.receiver=c.holder_id AND p.sent_ts BETWEEN a.auth_ts
  AND a.auth_ts+INTERVAL 30 DAYS GROUP BY 1;

-- c25-test-then-spend
WITH s AS (SELECT card_token, auth_id, amount, outcome, merchant_id, lag(amount,1) OVER w a1, lag(amount,2) OVER w a2, lag(outcome) OVER w
  o1, unix_timestamp(auth_ts)-unix_timestamp(lag(auth_ts,2) OVER w) secs FROM auths WINDOW w AS (PARTITION BY card_token ORDER BY auth_ts,
  auth_id)) SELECT s.auth_id, s.amount, upper(m.trade_name) nm, d.reason FROM s LEFT JOIN merchants m USING (merchant_id) LEFT JOIN
  disputes d USING (auth_id) WHERE a1<5 AND a2<5 AND amount>1000 AND secs<86400;

-- c26-cohort
WITH m AS (SELECT c.holder_id, month(a.auth_ts) mo, sum(a.amount) s FROM auths a JOIN cards c USING (card_token) GROUP BY 1,2), r AS
  (SELECT m.*, h.country, ntile(10) OVER (PARTITION BY mo ORDER BY s, m.holder_id) dec, percent_rank() OVER (PARTITION BY h.country, mo
  ORDER BY s) pr FROM m JOIN holders h USING (holder_id)) SELECT a.dec d0, b.dec d1, count(*) n, count(CASE WHEN b.pr>0.99 THEN 1 END) top
  FROM r a JOIN r b ON a.holder_id=b.holder_id AND b.mo=a.mo+1 GROUP BY 1,2;

-- c27-device-pairs
WITH u AS (SELECT DISTINCT holder_id, device_id FROM logins WHERE success), ok AS (SELECT device_id FROM u GROUP BY 1 HAVING count(*)
  BETWEEN 2 AND 12), p AS (SELECT a.holder_id x, b.holder_id y, count(*) n FROM u a JOIN u b ON a.device_id=b.device_id AND
  a.holder_id<b.holder_id WHERE a.device_id IN (SELECT device_id FROM ok) GROUP BY 1,2) SELECT p.x, p.y, p.n, sum(t.amount) s FROM p JOIN
  p2p t ON least(t.sender,t.receiver)=p.x AND greatest(t.sender,t.receiver)=p.y GROUP BY 1,2,3;

-- c28-benford
WITH d AS (SELECT merchant_id, substr(CAST(amount AS STRING),1,1) dg, count(*) n FROM auths WHERE amount>=1 AND merchant_id IS NOT NULL
  GROUP BY 1,2), s AS (SELECT *, sum(n) OVER (PARTITION BY merchant_id) t FROM d) SELECT merchant_id,
  round(sum(pow(n*1e0/t-log10(1+1e0/CAST(dg AS INT)),2)),4) chi FROM s WHERE t>=300 GROUP BY 1;

-- c29-scorecard
WITH a AS (SELECT c.holder_id, count(*) n, sum(a.amount) s, avg(CASE WHEN hour(a.auth_ts)<5 THEN 1e0 ELSE 0e0 END) night,
  max(a.amount/c.credit_limit) u FROM auths a JOIN cards c USING (card_token) GROUP BY 1), l AS (SELECT holder_id, count(DISTINCT ip) ips,
  bool_or(agent LIKE '%Headless%') bot FROM logins GROUP BY 1), i AS (SELECT receiver holder_id, count(DISTINCT sender) k FROM p2p GROUP
  BY 1) SELECT h.holder_id, h.full_name, coalesce(a.n,0)+2*coalesce(l.ips,0)+3*coalesce(i.k,0)+CASE WHEN l.bot THEN 20 ELSE 0 END+CASE
  WHEN a.night>0.41 OR a.u>2.0001 THEN 15 ELSE 0 END score FROM holders h LEFT JOIN a USING (holder_id) LEFT JOIN l USING (holder_id) LEFT
  JOIN i USING (holder_id) ORDER BY score DESC, h.holder_id LIMIT 500;

-- c30-duplicates
SELECT a.merchant_id, count(*) n FROM auths a JOIN auths b ON a.card_token=b.card_token AND a.merchant_id=b.merchant_id AND
  a.auth_id<b.auth_id AND abs(unix_timestamp(a.auth_ts)-unix_timestamp(b.auth_ts))<=86400 AND abs(a.amount-b.amount)<50 GROUP BY 1;

-- c31-follow
WITH RECURSIVE t(origin, h, ts, amt, depth) AS (SELECT p.sender, p.receiver, p.sent_ts, p.amount, 1 FROM p2p p JOIN holders x ON
  x.holder_id=p.sender WHERE x.risk=99 AND p.amount>7000 UNION ALL SELECT t.origin, p.receiver, p.sent_ts, p.amount, depth+1 FROM t JOIN
  p2p p ON p.sender=t.h AND p.sent_ts>t.ts AND p.sent_ts<t.ts+INTERVAL 14 DAYS AND p.amount BETWEEN t.amt*0.6 AND t.amt WHERE depth<5)
  SELECT depth, count(*) n, count(DISTINCT h) k, count(CASE WHEN h=origin THEN 1 END) back FROM t GROUP BY depth;

-- c32-above-own-average
SELECT a.currency, count(*) n FROM auths a WHERE a.outcome='approved' AND a.amount>3.50001*(SELECT avg(b.amount) FROM auths b WHERE
  b.merchant_id=a.merchant_id) AND a.amount>(SELECT avg(amount)*2 FROM auths) AND a.auth_id NOT IN (SELECT auth_id FROM disputes) GROUP BY
  1;

-- c33-merchant-spike
WITH d AS (SELECT a.merchant_id, s.settled_on, sum(s.amount) v, sum(CASE WHEN s.kind='refund' THEN s.amount END) r FROM settlements s JOIN
  auths a USING (auth_id) GROUP BY 1,2), w AS (SELECT *, avg(v) OVER (PARTITION BY merchant_id ORDER BY settled_on ROWS BETWEEN 14
  PRECEDING AND 1 PRECEDING) mu, stddev_pop(v) OVER (PARTITION BY merchant_id ORDER BY settled_on ROWS BETWEEN 14 PRECEDING AND 1
  PRECEDING) sd FROM d) SELECT merchant_id, settled_on, v, r FROM w WHERE sd>100 AND v>mu+8*sd;

-- c34-first-seen
WITH f AS (SELECT *, row_number() OVER (PARTITION BY device_id ORDER BY auth_ts, auth_id) rn, first_value(card_token) OVER (PARTITION BY
  device_id ORDER BY auth_ts, auth_id) fc, count(*) OVER (PARTITION BY ip) ipn FROM auths WHERE device_id IS NOT NULL) SELECT entry_mode,
  currency, count(*) n, sum(amount) s FROM f WHERE rn>3 AND fc<>card_token AND ipn>2 GROUP BY ROLLUP (entry_mode, currency);

-- k01-usd-flow
SELECT ef.category src, et.category dst, count(*) n, round(sum(CAST(t.qty AS DOUBLE)*p.usd)/1e6,1) musd FROM txs t JOIN prices p ON
  p.token=t.token AND p.price_time=date_trunc('hour',t.block_time) JOIN wallets f ON f.chain_id=t.chain_id AND f.address=t.from_addr JOIN
  wallets w ON w.chain_id=t.chain_id AND w.address=t.to_addr LEFT JOIN entities ef ON ef.entity_id=f.entity_id LEFT JOIN entities et ON
  et.entity_id=w.entity_id WHERE t.ok GROUP BY 1,2;

-- k02-balance
WITH l AS (SELECT chain_id, to_addr a, block_no, tx_index, 0 leg, qty d FROM txs WHERE ok AND token='T0' AND to_addr IS NOT NULL UNION ALL
  SELECT chain_id, from_addr, block_no, tx_index, 1, -qty FROM txs WHERE ok AND token='T0'), r AS (SELECT *, sum(d) OVER (PARTITION BY
  chain_id, a ORDER BY block_no, tx_index, leg ROWS UNBOUNDED PRECEDING) bal FROM l) SELECT chain_id, a, max(bal) peak, sum(d) fin FROM r
  GROUP BY 1,2 HAVING max(bal)>20000 AND abs(sum(d))<1000;

-- k03-sandwich
WITH s AS (SELECT s.*, t.from_addr FROM swaps s JOIN txs t USING (chain_id, block_no, tx_index) WHERE t.ok) SELECT a.pool_id, count(*) n,
  sum(v.usd) victim FROM s a JOIN s v ON v.chain_id=a.chain_id AND v.block_no=a.block_no AND v.pool_id=a.pool_id AND v.tx_index>a.tx_index
  AND v.side=a.side JOIN s b ON b.chain_id=a.chain_id AND b.block_no=a.block_no AND b.pool_id=a.pool_id AND b.tx_index>v.tx_index AND
  b.side<>a.side WHERE v.from_addr<>a.from_addr GROUP BY 1;

-- k04-cash-out
SELECT r.customer_no, count(*) n, count(DISTINCT t.from_addr) srcs, max(t.qty) q FROM ramps r JOIN txs t ON t.chain_id=r.chain_id AND
  t.to_addr=lower(r.address) AND t.block_time BETWEEN r.ramp_time-INTERVAL 12 HOURS AND r.ramp_time WHERE r.direction='out' AND
  r.fiat>3000 GROUP BY 1 HAVING count(*)>=3;

-- k05-peel
WITH t AS (SELECT * FROM txs WHERE ok AND qty>2000) SELECT a.chain_id, a.from_addr, c.to_addr, a.qty q0, c.qty q2 FROM t a JOIN t b ON
  b.chain_id=a.chain_id AND b.from_addr=a.to_addr AND b.token=a.token AND b.block_time>a.block_time AND b.block_time<a.block_time+INTERVAL
  3 DAYS AND b.qty<a.qty AND b.qty>a.qty-1500 JOIN t c ON c.chain_id=b.chain_id AND c.from_addr=b.to_addr AND c.token=b.token AND
  c.block_time>b.block_time AND c.block_time<b.block_time+INTERVAL 3 DAYS AND c.qty<b.qty AND c.qty>b.qty-1500;

-- k06-exposure
WITH bad AS (SELECT w.chain_id, w.address FROM wallets w JOIN entities e USING (entity_id) WHERE e.sanctioned), h1 AS (SELECT t.chain_id,
  t.to_addr address, min(t.block_time) t0 FROM txs t JOIN bad b ON b.chain_id=t.chain_id AND b.address=t.from_addr GROUP BY 1,2), h2 AS
  (SELECT t.chain_id, t.to_addr address, min(t.block_time) t0 FROM txs t JOIN h1 ON h1.chain_id=t.chain_id AND h1.address=t.from_addr AND
  t.block_time>h1.t0 GROUP BY 1,2), al AS (SELECT chain_id, address, min(hop) hop FROM (SELECT chain_id, address, 1 hop FROM h1 UNION ALL
  SELECT chain_id, address, 2 FROM h2) u GROUP BY 1,2) SELECT hop, r.direction, count(DISTINCT r.customer_no) k, sum(r.fiat) f FROM al
  JOIN ramps r ON r.chain_id=al.chain_id AND lower(r.address)=al.address GROUP BY 1,2;

-- k07-asof-price
WITH p AS (SELECT token, usd, price_time a, lead(price_time,1,TIMESTAMP '2030-01-01 00:00:00') OVER (PARTITION BY token ORDER BY
  price_time) b FROM prices), v AS (SELECT t.from_addr, CAST(t.block_time AS DATE) d, CAST(t.qty AS DOUBLE)*p.usd v FROM txs t JOIN p ON
  p.token=t.token AND t.block_time>=p.a AND t.block_time<p.b WHERE t.chain_id=2 AND t.gas>1400) SELECT from_addr, count(*) n FROM v WHERE
  v BETWEEN 8000 AND 10000 GROUP BY 1 HAVING count(DISTINCT d)>=2;

-- k08-wash
WITH e AS (SELECT chain_id, token, from_addr, to_addr, sum(qty) q, count(*) n FROM txs WHERE ok GROUP BY 1,2,3,4) SELECT a.token, count(*)
  pairs, sum(least(a.q,b.q)) washed FROM e a JOIN e b ON a.chain_id=b.chain_id AND a.token=b.token AND a.from_addr=b.to_addr AND
  a.to_addr=b.from_addr WHERE a.from_addr<a.to_addr AND abs(a.q-b.q)<500 GROUP BY 1;

-- k09-funding-tree
WITH RECURSIVE t(root, chain_id, address, lvl) AS (SELECT w.address, w.chain_id, w.address, 0 FROM wallets w JOIN entities e USING
  (entity_id) WHERE e.category='mixer' UNION ALL SELECT t.root, w.chain_id, w.address, lvl+1 FROM t JOIN wallets w ON
  w.chain_id=t.chain_id AND w.funded_by=t.address WHERE lvl<4) SELECT root, count(DISTINCT t.address) k, sum(x.gas) gas FROM t JOIN txs x
  ON x.chain_id=t.chain_id AND x.from_addr=t.address GROUP BY root HAVING count(DISTINCT t.address)>3;

-- k10-dormant
SELECT t.chain_id, count(*) n, sum(t.qty) q FROM txs t WHERE t.block_time>=TIMESTAMP '2026-04-01 00:00:00' AND t.qty>8000 AND NOT EXISTS
  (SELECT 1 FROM txs p WHERE p.chain_id=t.chain_id AND p.from_addr=t.from_addr AND p.block_time<t.block_time AND
  p.block_time>=t.block_time-INTERVAL 30 DAYS) GROUP BY 1;

-- k11-gas-mad
WITH m AS (SELECT chain_id, CAST(block_time AS DATE) d, median(gas) med FROM txs GROUP BY 1,2), x AS (SELECT t.chain_id, m.d, t.from_addr,
  abs(t.gas-m.med) dev FROM txs t JOIN m ON m.chain_id=t.chain_id AND m.d=CAST(t.block_time AS DATE)), mad AS (SELECT chain_id, d,
  median(dev) mad FROM x GROUP BY 1,2) SELECT x.from_addr, count(*) n FROM x JOIN mad USING (chain_id, d) WHERE dev>1.97*mad GROUP BY 1
  HAVING count(*)>=5;

-- k12-hhi
WITH v AS (SELECT s.pool_id, t.from_addr, sum(s.usd) v FROM swaps s JOIN txs t ON t.chain_id=s.chain_id AND t.block_no=s.block_no AND
  t.tx_index=s.tx_index GROUP BY 1,2), r AS (SELECT *, v/sum(v) OVER (PARTITION BY pool_id) sh, rank() OVER (PARTITION BY pool_id ORDER BY
  v DESC) rk FROM v) SELECT pool_id, round(sum(sh*sh),5) hhi, round(sum(CASE WHEN rk<=3 THEN sh END),4) top3 FROM r GROUP BY 1;

-- k13-bridge
SELECT a.chain_id c0, b.chain_id c1, count(*) n FROM txs a JOIN txs b ON a.token=b.token AND round(a.qty,1)=round(b.qty,1) AND
  a.chain_id<>b.chain_id AND b.block_time BETWEEN a.block_time AND a.block_time+INTERVAL 30 MINUTES WHERE a.qty>5000 AND b.qty>5000 GROUP
  BY 1,2;

-- k14-tags
WITH g AS (SELECT entity_id, explode(split(tags,',')) tag FROM entities) SELECT g.tag, t.token, count(*) n, count(DISTINCT t.from_addr) k
  FROM txs t JOIN wallets w ON w.chain_id=t.chain_id AND w.address=t.to_addr JOIN g ON g.entity_id=w.entity_id GROUP BY GROUPING SETS
  ((g.tag, t.token),(g.tag),());

-- k15-either-side
WITH b AS (SELECT w.chain_id, w.address, e.jurisdiction FROM wallets w JOIN entities e USING (entity_id) WHERE e.sanctioned AND
  e.category='person') SELECT b.jurisdiction, count(*) n, sum(CASE WHEN t.from_addr=b.address THEN t.qty ELSE -t.qty END) net FROM txs t
  JOIN b ON b.chain_id=t.chain_id AND (t.from_addr=b.address OR t.to_addr=b.address) WHERE t.block_time>=TIMESTAMP '2026-04-20 00:00:00'
  GROUP BY 1;

-- k16-structuring
WITH r AS (SELECT customer_no, ramp_time, fiat, count(*) OVER w n, sum(fiat) OVER w s, max(fiat) OVER w mx, min(ramp_time) OVER w t0 FROM
  ramps WHERE direction='in' WINDOW w AS (PARTITION BY customer_no ORDER BY unix_timestamp(ramp_time) RANGE BETWEEN 604800 PRECEDING AND
  CURRENT ROW)) SELECT customer_no, min(t0) t0, max(s) s FROM r WHERE n>=3 AND mx<10000 AND s>20000 GROUP BY 1;

-- k17-entity-ring
WITH e AS (SELECT f.entity_id s, w.entity_id d, count(*) n, sum(t.qty) q FROM txs t JOIN wallets f ON (f.chain_id, f.address)=(t.chain_id,
  t.from_addr) JOIN wallets w ON (w.chain_id, w.address)=(t.chain_id, t.to_addr) WHERE f.entity_id<>w.entity_id AND t.to_addr IS NOT NULL
  GROUP BY 1,2 HAVING sum(t.qty)>9000) SELECT x.jurisdiction, count(*) rings FROM e a JOIN e b ON a.d=b.s JOIN e c ON b.d=c.s AND c.d=a.s
  JOIN entities x ON x.entity_id=a.s WHERE x.category<>'exchange' GROUP BY 1;

-- k18-fan
WITH i AS (SELECT chain_id, to_addr a, CAST(block_time AS DATE) d, count(DISTINCT from_addr) k, sum(qty) q FROM txs GROUP BY 1,2,3), o AS
  (SELECT chain_id, from_addr a, CAST(block_time AS DATE) d, count(DISTINCT to_addr) k, sum(qty) q FROM txs GROUP BY 1,2,3) SELECT
  i.chain_id, i.a, i.d, i.k, sum(o.q) q FROM i JOIN o ON o.chain_id=i.chain_id AND o.a=i.a AND o.d BETWEEN i.d AND i.d+2 WHERE i.k>=4 AND
  o.k<=2 GROUP BY 1,2,3,4;

-- k19-bots
WITH g AS (SELECT chain_id, from_addr, token, gas, block_no-lag(block_no) OVER (PARTITION BY chain_id, from_addr ORDER BY block_no,
  tx_index) gap FROM txs) SELECT chain_id, from_addr, count(*) n, round(stddev(gap)/avg(gap),3) cv, round(corr(gap,gas),3)+0e0 r,
  percentile(gap,0.5) med FROM g WHERE gap>0 GROUP BY 1,2 HAVING count(*)>=20 AND stddev(gap)<0.7*avg(gap);

-- k20-top-counterparty
WITH e AS (SELECT from_addr, to_addr, count(*) n, max(block_time) t FROM txs WHERE to_addr IS NOT NULL GROUP BY 1,2), r AS (SELECT *,
  row_number() OVER (PARTITION BY from_addr ORDER BY n DESC, to_addr) rn, sum(n) OVER (PARTITION BY from_addr) al FROM e) SELECT
  from_addr, array_join(sort_array(collect_list(substr(to_addr,1,8))),'|') tops, sum(n) n FROM r WHERE rn<=3 AND al>=100 GROUP BY 1;

-- k21-poison
WITH d AS (SELECT chain_id, from_addr, to_addr, block_time FROM txs WHERE qty<0.01), r AS (SELECT chain_id, from_addr, to_addr, block_time
  FROM txs WHERE qty>1000) SELECT d.from_addr, count(DISTINCT d.to_addr) k FROM d JOIN r ON r.chain_id=d.chain_id AND
  r.from_addr=d.to_addr AND left(r.to_addr,4)=left(d.from_addr,4) AND r.to_addr<>d.from_addr AND r.block_time<d.block_time GROUP BY 1;

-- k22-concat-key
WITH n AS (SELECT concat(CAST(chain_id AS STRING),':',from_addr) node, count(*) o, 0 i FROM txs GROUP BY 1 UNION ALL SELECT
  concat(CAST(chain_id AS STRING),':',to_addr), 0, count(*) FROM txs WHERE to_addr IS NOT NULL GROUP BY 1), d AS (SELECT node, sum(o) o,
  sum(i) i FROM n GROUP BY 1) SELECT w.wallet_type, CAST(floor(log2(d.i+1)) AS INT) b, count(*) n, max(o) o FROM d JOIN wallets w ON
  d.node=concat(CAST(w.chain_id AS STRING),':',w.address) GROUP BY 1,2;

-- k23-pareto
WITH v AS (SELECT chain_id, from_addr, sum(gas) g FROM txs GROUP BY 1,2), c AS (SELECT *, sum(g) OVER (ORDER BY g DESC, chain_id,
  from_addr)/sum(g) OVER () cum, row_number() OVER (ORDER BY g DESC, chain_id, from_addr) rn FROM v) SELECT CAST(floor(cum*20) AS INT) b, min(rn) a,
  count(*) n FROM c GROUP BY 1;

-- k24-diamond
WITH t AS (SELECT chain_id c, from_addr s, to_addr d, block_time ts, qty FROM txs WHERE ok AND qty>3000 AND from_addr<>to_addr AND
  (chain_id, to_addr) IN (SELECT chain_id, address FROM wallets WHERE wallet_type='eoa' AND entity_id IS NULL)) SELECT a.c, a.s, b.d,
  count(DISTINCT a.d) mids, sum(b.qty) q FROM t a JOIN t b ON a.c=b.c AND a.d=b.s AND b.ts>a.ts AND b.ts<=a.ts+INTERVAL 10 DAYS WHERE
  a.s<>b.d GROUP BY 1,2,3 HAVING count(DISTINCT a.d)>=2;

-- k25-spine
WITH days AS (SELECT DISTINCT CAST(price_time AS DATE) d FROM prices), c AS (SELECT customer_no FROM ramps GROUP BY 1 HAVING
  sum(fiat)>130000), v AS (SELECT customer_no, CAST(ramp_time AS DATE) d, sum(fiat) f FROM ramps GROUP BY 1,2), g AS (SELECT
  c.customer_no, days.d, sum(coalesce(v.f,0)) OVER (PARTITION BY c.customer_no ORDER BY days.d ROWS 6 PRECEDING) wk, max(CASE WHEN v.f IS
  NOT NULL THEN days.d END) OVER (PARTITION BY c.customer_no ORDER BY days.d) seen FROM c CROSS JOIN days LEFT JOIN v ON
  v.customer_no=c.customer_no AND v.d=days.d) SELECT customer_no, max(wk) wk, max(unix_date(d)-unix_date(seen)) idle FROM g GROUP BY 1;

-- k26-flags
SELECT r.direction, CASE WHEN EXISTS (SELECT 1 FROM txs t WHERE t.chain_id=r.chain_id AND t.from_addr=lower(r.address) AND NOT t.ok) THEN
  'failed' WHEN lower(r.address) IN (SELECT funded_by FROM wallets WHERE wallet_type='contract' AND funded_by IS NOT NULL) THEN 'deployer'
  ELSE 'plain' END k, count(*) n, sum(fiat) f FROM ramps r GROUP BY 1,2;

-- k27-jaccard
WITH n AS (SELECT DISTINCT from_addr a, to_addr b FROM txs WHERE chain_id=1 AND token IN ('T0','T1') AND to_addr IS NOT NULL), small AS
  (SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY b) k FROM n) q WHERE k<=15), deg AS (SELECT a, count(*) d FROM n GROUP BY 1), p AS
  (SELECT x.a u, y.a v, count(*) c FROM small x JOIN small y ON x.b=y.b AND x.a<y.a GROUP BY 1,2 HAVING count(*)>=3) SELECT u, v, c,
  du.d+dv.d-c un FROM p JOIN deg du ON du.a=u JOIN deg dv ON dv.a=v WHERE c*4>=du.d+dv.d-c;

-- k28-first-last
SELECT w.wallet_type, f.first_token, f.last_token, count(*) n FROM (SELECT chain_id, from_addr, min_by(token, block_no*100+tx_index)
  first_token, max_by(token, block_no*100+tx_index) last_token, count_if(NOT ok) bad, avg(qty) q FROM txs GROUP BY 1,2) f JOIN wallets w
  ON w.chain_id=f.chain_id AND w.address=f.from_addr WHERE bad>=2 AND q>3000 GROUP BY 1,2,3;

-- k29-before-after
WITH ev AS (SELECT ramp_id, chain_id, lower(address) a, ramp_time t FROM ramps WHERE fiat>14000) SELECT ev.ramp_id, count(CASE WHEN
  x.block_time<ev.t THEN 1 END) n0, count(CASE WHEN x.block_time>=ev.t THEN 1 END) n1, coalesce(sum(s.usd),0) usd FROM ev LEFT JOIN txs x
  ON x.chain_id=ev.chain_id AND x.from_addr=ev.a AND x.block_time BETWEEN ev.t-INTERVAL 7 DAYS AND ev.t+INTERVAL 7 DAYS LEFT JOIN swaps s
  ON s.chain_id=x.chain_id AND s.block_no=x.block_no AND s.tx_index=x.tx_index GROUP BY 1;

-- k30-streaks
WITH s AS (SELECT chain_id, pool_id, side, usd, row_number() OVER (PARTITION BY chain_id, pool_id ORDER BY block_no, tx_index,
  log_no)-row_number() OVER (PARTITION BY chain_id, pool_id, side ORDER BY block_no, tx_index, log_no) g FROM swaps) SELECT chain_id,
  pool_id, side, count(*) n, sum(usd) v FROM s GROUP BY chain_id, pool_id, side, g HAVING count(*)>=12;

-- k31-ring4
WITH t AS (SELECT t.chain_id c, from_addr s, to_addr d, block_time ts, CAST(qty AS DOUBLE)*p.usd v FROM txs t JOIN (SELECT token,
  CAST(price_time AS DATE) d, max(usd) usd FROM prices GROUP BY 1,2) p ON p.token=t.token AND p.d=CAST(t.block_time AS DATE) WHERE ok AND
  from_addr<>to_addr) SELECT a.c, a.s, count(*) n FROM t a JOIN t b ON b.c=a.c AND b.s=a.d AND b.ts>a.ts JOIN t c ON c.c=b.c AND c.s=b.d
  AND c.ts>b.ts JOIN t d ON d.c=c.c AND d.s=c.d AND d.d=a.s AND d.ts>c.ts WHERE a.v>400000 AND b.v>300000 AND c.v>300000 AND d.v BETWEEN
  a.v*0.5 AND a.v AND d.ts<a.ts+INTERVAL 60 DAYS GROUP BY 1,2;

-- k32-lateral
SELECT e.jurisdiction, count(*) n, sum(l.qty) q FROM wallets w JOIN entities e USING (entity_id), LATERAL (SELECT t.qty FROM txs t WHERE
  t.chain_id=w.chain_id AND t.to_addr=w.address ORDER BY t.block_no DESC, t.tx_index DESC LIMIT 3) l WHERE e.category IN
  ('otc','gambling') GROUP BY 1;

-- r01-ring3-screens
WITH t AS (SELECT * FROM p2p WHERE amount>=500 AND sender<>receiver), r AS (SELECT a.sender x, b.sender y, c.sender z, a.sent_ts t0,
  c.sent_ts t1, a.amount FROM t a JOIN t b ON b.sender=a.receiver AND b.sent_ts BETWEEN a.sent_ts AND a.sent_ts+INTERVAL 20 DAYS JOIN t c
  ON c.sender=b.receiver AND c.receiver=a.sender AND c.sent_ts BETWEEN b.sent_ts AND b.sent_ts+INTERVAL 20 DAYS) SELECT h.country,
  count(*) n, count(DISTINCT y) k, sum(amount) s FROM r JOIN holders h ON h.holder_id=r.x WHERE NOT EXISTS (SELECT 1 FROM merchants m
  WHERE m.owner_id IN (r.x, r.y, r.z)) AND EXISTS (SELECT 1 FROM logins l WHERE l.holder_id=r.y AND l.login_ts BETWEEN r.t0 AND r.t1)
  GROUP BY 1;

-- r02-entity-roundtrip
WITH t AS (SELECT f.entity_id s, w.entity_id d, x.block_time ts, x.qty, x.token FROM txs x JOIN wallets f ON f.chain_id=x.chain_id AND
  f.address=x.from_addr JOIN wallets w ON w.chain_id=x.chain_id AND w.address=x.to_addr WHERE x.ok AND f.entity_id<>w.entity_id AND
  x.qty>100) SELECT a.s, count(*) n, max(a.qty) q FROM t a JOIN t b ON b.s=a.d AND b.ts>a.ts AND b.ts<a.ts+INTERVAL 2 DAYS JOIN t c ON
  c.s=b.d AND c.d=a.s AND c.ts>b.ts AND c.ts<b.ts+INTERVAL 2 DAYS GROUP BY 1;

-- r03-coalesced-ring
WITH t AS (SELECT coalesce(CAST(f.entity_id AS STRING),x.from_addr) s, coalesce(CAST(w.entity_id AS STRING),x.to_addr) d, x.block_time ts,
  x.gas FROM txs x LEFT JOIN wallets f ON f.chain_id=x.chain_id AND f.address=x.from_addr LEFT JOIN wallets w ON w.chain_id=x.chain_id AND
  w.address=x.to_addr WHERE x.token='T0' AND x.qty>1000) SELECT a.s, a.d, count(*) n, sum(b.gas) g FROM t a JOIN t b ON b.s=a.d AND
  b.d=a.s AND b.ts>a.ts AND b.ts<a.ts+INTERVAL 10 DAYS WHERE a.s<>a.d GROUP BY 1,2;

-- r04-union-chain
WITH e AS (SELECT sender s, receiver d, sent_ts ts, amount FROM p2p UNION ALL SELECT c.holder_id, m.owner_id, a.auth_ts, a.amount FROM
  auths a JOIN cards c USING (card_token) JOIN merchants m USING (merchant_id) WHERE a.outcome='approved' AND m.owner_id IS NOT NULL)
  SELECT b.s, count(*) n, count(DISTINCT a.s) srcs, sum(c.amount) v FROM e a JOIN e b ON b.s=a.d AND b.ts>a.ts AND b.ts<=a.ts+INTERVAL 2
  DAYS AND b.amount BETWEEN a.amount*0.8 AND a.amount JOIN e c ON c.s=b.d AND c.ts>b.ts AND c.ts<=b.ts+INTERVAL 2 DAYS AND c.amount
  BETWEEN b.amount*0.8 AND b.amount WHERE a.amount>300 GROUP BY 1;

-- r05-ratio-chain
SELECT a.token, count(*) n, count(DISTINCT a.from_addr) k FROM txs a JOIN txs b ON b.from_addr=a.to_addr AND b.token=a.token AND
  unix_date(CAST(b.block_time AS DATE))-unix_date(CAST(a.block_time AS DATE)) BETWEEN 0 AND 2 AND abs(b.gas-a.gas)/nullif(a.gas,0)<0.05 JOIN txs c ON
  c.from_addr=b.to_addr AND c.token=b.token AND unix_timestamp(c.block_time)-unix_timestamp(b.block_time) BETWEEN 1 AND 86400 AND
  abs(c.gas-b.gas)/nullif(b.gas,0)<0.05 WHERE a.ok AND a.chain_id=1 GROUP BY 1;

-- r06-same-day-ring
SELECT CAST(a.sent_ts AS DATE) d, count(*) n, max(least(a.amount,b.amount,c.amount)) v FROM p2p a, p2p b, p2p c, holders x, holders y
  WHERE a.receiver=b.sender AND b.receiver=c.sender AND c.receiver=a.sender AND date_trunc('week',a.sent_ts)=date_trunc('week',b.sent_ts)
  AND date_trunc('week',b.sent_ts)=date_trunc('week',c.sent_ts) AND x.holder_id=a.sender AND y.holder_id=b.sender AND x.country<>y.country
  AND x.risk+y.risk>80 GROUP BY 1;

-- r07-members
WITH r AS (SELECT a.p2p_id id, a.sender x, b.sender y, c.sender z, c.amount FROM p2p a JOIN p2p b ON b.sender=a.receiver AND
  b.sent_ts>a.sent_ts JOIN p2p c ON c.sender=b.receiver AND c.receiver=a.sender AND c.sent_ts>b.sent_ts AND c.sent_ts<a.sent_ts+INTERVAL
  30 DAYS WHERE a.amount>200 AND b.amount>200 AND c.amount>200), m AS (SELECT x h, amount FROM r UNION ALL SELECT y, amount FROM r UNION
  ALL SELECT z, amount FROM r) SELECT m.h, count(*) n, sum(amount) s, count(*)*1e0/(SELECT count(*) FROM r) sh FROM m GROUP BY 1;

-- r08-colluders
WITH r AS (SELECT a.sender x, a.receiver y, a.sent_ts ts, a.amount FROM p2p a JOIN p2p b ON b.sender=a.receiver AND b.receiver=a.sender
  AND b.sent_ts>a.sent_ts AND b.sent_ts<a.sent_ts+INTERVAL 3 DAYS WHERE a.amount>1000) SELECT x, count(*) n FROM r WHERE EXISTS (SELECT 1
  FROM p2p m WHERE ((m.sender=r.x AND m.receiver=r.y) OR (m.sender=r.y AND m.receiver=r.x)) AND m.sent_ts<r.ts AND m.memo LIKE 'invoice%')
  GROUP BY 1;

-- r09-left-or
WITH s AS (SELECT auth_id, ip, device_id, auth_ts FROM auths WHERE amount>2990 AND outcome='declined') SELECT s.auth_id, count(l.login_id)
  n, max(l.login_ts) t FROM s LEFT JOIN logins l ON (l.ip=s.ip OR l.device_id=s.device_id) AND NOT l.success GROUP BY 1;

-- r10-matched-swaps
WITH s AS (SELECT s.log_no, s.pool_id, s.side, s.usd, t.block_time ts, w.entity_id FROM swaps s JOIN txs t USING (chain_id, block_no,
  tx_index) JOIN wallets w ON w.chain_id=t.chain_id AND w.address=t.from_addr) SELECT a.entity_id, count(*) n, sum(a.usd) v FROM s a JOIN
  s b ON a.pool_id=b.pool_id AND a.entity_id=b.entity_id AND a.side='buy' AND b.side='sell' AND b.ts BETWEEN a.ts-INTERVAL 1 DAY AND
  a.ts+INTERVAL 1 DAY GROUP BY 1;

-- r11-front-run
WITH s AS (SELECT s.pool_id, s.side, s.usd, t.block_time ts, t.from_addr FROM swaps s JOIN txs t USING (chain_id, block_no, tx_index))
  SELECT f.from_addr, count(*) n FROM s big JOIN s f ON f.pool_id=big.pool_id AND f.side=big.side AND f.ts BETWEEN big.ts-INTERVAL 10
  MINUTES AND big.ts AND f.from_addr<>big.from_addr JOIN s x ON x.from_addr=f.from_addr AND x.pool_id=f.pool_id AND x.side<>f.side AND
  x.ts BETWEEN big.ts AND big.ts+INTERVAL 1 DAY WHERE big.usd>550000 GROUP BY 1;

-- r12-shared-device-pay
SELECT p.receiver, count(DISTINCT p.p2p_id) n, count(DISTINCT a.device_id) k FROM p2p p JOIN logins a ON a.holder_id=p.sender AND
  a.login_ts BETWEEN p.sent_ts-INTERVAL 10 DAYS AND p.sent_ts JOIN logins b ON b.holder_id=p.receiver AND b.device_id=a.device_id WHERE
  p.sender<>p.receiver GROUP BY 1;

-- r13-takeover
SELECT h.country, count(*) n, sum(w.amount) s FROM logins l JOIN p2p p ON p.sender=l.holder_id AND p.sent_ts BETWEEN l.login_ts AND
  l.login_ts+INTERVAL 1 DAY JOIN cards c ON c.holder_id=p.receiver JOIN auths w ON w.card_token=c.card_token AND w.entry_mode='atm' AND
  w.auth_ts BETWEEN p.sent_ts AND p.sent_ts+INTERVAL 2 DAYS JOIN holders h ON h.holder_id=l.holder_id WHERE l.success AND
  w.amount/p.amount>0.5001 GROUP BY 1;

-- r14-hub-free-ring4
WITH hubs AS (SELECT receiver h FROM p2p GROUP BY 1 HAVING count(DISTINCT sender)>100), e AS (SELECT DISTINCT sender s, receiver d FROM
  p2p WHERE amount>3000 AND receiver NOT IN (SELECT h FROM hubs) AND sender<>receiver) SELECT a.s, count(*) n FROM e a JOIN e b ON b.s=a.d
  JOIN e c ON c.s=b.d JOIN e d ON d.s=c.d AND d.d=a.s WHERE a.s<b.s AND a.s<c.s AND a.s<d.s AND b.s<>d.s GROUP BY 1;

-- r15-daily-edge-chain
WITH e AS (SELECT chain_id c, from_addr s, to_addr d, CAST(block_time AS DATE) dt, sum(gas) g, count(*) n FROM txs WHERE ok AND
  token<>'T0' GROUP BY 1,2,3,4) SELECT b.s, count(*) n, max(c.g) g FROM e a JOIN e b ON b.c=a.c AND b.s=a.d AND b.dt=a.dt+1 JOIN e c ON
  c.c=b.c AND c.s=b.d AND c.dt=b.dt+1 WHERE b.g>a.g*0.9 AND c.g>b.g*0.9 AND a.g>1000 GROUP BY 1;

-- r16-optional-hops
SELECT a.sender, count(DISTINCT b.receiver) k2, count(DISTINCT c.receiver) k3, max(CASE WHEN c.receiver=a.sender THEN 1 ELSE 0 END) back
  FROM holders h JOIN p2p a ON a.sender=h.holder_id LEFT JOIN p2p b ON b.sender=a.receiver AND b.sent_ts BETWEEN a.sent_ts AND
  a.sent_ts+INTERVAL 7 DAYS LEFT JOIN p2p c ON c.sender=b.receiver AND c.sent_ts BETWEEN b.sent_ts AND b.sent_ts+INTERVAL 7 DAYS WHERE
  h.risk>=90 GROUP BY 1;

-- r17-ring-context
WITH r AS (SELECT a.chain_id, a.from_addr x, a.to_addr y, a.token, a.block_time ts, a.gas FROM txs a JOIN txs b ON b.chain_id=a.chain_id
  AND b.from_addr=a.to_addr AND b.to_addr=a.from_addr AND b.token=a.token AND b.block_time>a.block_time AND
  b.block_time<a.block_time+INTERVAL 5 DAYS WHERE a.from_addr<>a.to_addr) SELECT x, y, ts, (SELECT max_by(p.usd,p.price_time) FROM prices
  p WHERE p.token=r.token AND p.price_time<=r.ts) px, (SELECT count(*) FROM txs t WHERE t.from_addr=r.x AND t.block_time BETWEEN
  r.ts-INTERVAL 30 DAYS AND r.ts) earlier FROM r WHERE gas>(SELECT avg(gas) FROM txs t WHERE t.token=r.token);

-- r18-priced-chain
WITH t AS (SELECT x.chain_id c, from_addr s, to_addr d, block_time ts, x.gas*p.usd v FROM txs x JOIN prices p ON p.token=x.token AND
  p.price_time=date_trunc('hour',x.block_time) JOIN wallets w ON w.chain_id=x.chain_id AND w.address=x.to_addr AND w.wallet_type='eoa'
  WHERE x.gas*p.usd>30000), r AS (SELECT a.s, c.d, c.v, rank() OVER (PARTITION BY a.s ORDER BY c.v DESC) rk FROM t a JOIN t b ON b.c=a.c
  AND b.s=a.d AND b.ts BETWEEN a.ts AND a.ts+INTERVAL 5 DAYS AND b.v BETWEEN 0.85*a.v AND a.v JOIN t c ON c.c=b.c AND c.s=b.d AND c.ts
  BETWEEN b.ts AND b.ts+INTERVAL 5 DAYS AND c.v BETWEEN 0.85*b.v AND b.v) SELECT s, d, v FROM r WHERE rk=1;

-- r19-co-timing
SELECT a.card_token x, b.card_token y, count(DISTINCT a.merchant_id) k FROM auths a JOIN auths b ON a.merchant_id=b.merchant_id AND
  a.card_token<b.card_token AND b.auth_ts BETWEEN a.auth_ts-INTERVAL 5 MINUTES AND a.auth_ts+INTERVAL 5 MINUTES JOIN cards ca ON
  ca.card_token=a.card_token JOIN cards cb ON cb.card_token=b.card_token AND cb.bin=ca.bin GROUP BY 1,2;

-- r20-ramp-loop
SELECT i.customer_no, o.customer_no other, count(*) n, sum(o.fiat) f FROM ramps i JOIN txs a ON a.chain_id=i.chain_id AND
  a.from_addr=lower(i.address) AND a.block_time BETWEEN i.ramp_time AND i.ramp_time+INTERVAL 5 DAYS JOIN txs b ON b.chain_id=a.chain_id
  AND b.from_addr=a.to_addr AND b.block_time BETWEEN a.block_time AND a.block_time+INTERVAL 5 DAYS JOIN ramps o ON o.chain_id=b.chain_id
  AND lower(o.address)=b.to_addr AND o.ramp_time BETWEEN b.block_time AND b.block_time+INTERVAL 5 DAYS WHERE i.direction='in' AND
  o.direction='out' AND o.fiat BETWEEN i.fiat*0.5 AND i.fiat GROUP BY 1,2;

-- r21-refund-abuse
SELECT m.mcc, count(*) n, count(DISTINCT c.holder_id) k FROM settlements s JOIN auths a ON a.auth_id=s.auth_id JOIN cards c ON
  c.card_token=a.card_token JOIN cards c2 ON c2.holder_id=c.holder_id AND c2.card_token<>c.card_token JOIN auths b ON
  b.card_token=c2.card_token AND b.merchant_id=a.merchant_id AND b.auth_ts<a.auth_ts JOIN merchants m ON m.merchant_id=a.merchant_id WHERE
  s.kind='refund' GROUP BY 1;

-- r22-dedup-ring
WITH t AS (SELECT * FROM (SELECT p.*, row_number() OVER (PARTITION BY sender, receiver, CAST(sent_ts AS DATE) ORDER BY amount DESC,
  p2p_id) rn FROM p2p p) q WHERE rn=1), u AS (SELECT t.*, h.country FROM t JOIN holders h ON h.holder_id=t.sender WHERE
  t.amount>h.risk*20) SELECT a.country, b.country c2, count(*) n FROM u a JOIN u b ON b.sender=a.receiver AND b.sent_ts>a.sent_ts JOIN u c
  ON c.sender=b.receiver AND c.receiver=a.sender AND c.sent_ts>b.sent_ts GROUP BY ROLLUP (a.country, b.country);

-- r23-near-ring
SELECT x.country, count(*) n FROM p2p a JOIN p2p b ON b.sender=a.receiver AND b.sent_ts BETWEEN a.sent_ts AND a.sent_ts+INTERVAL 10 DAYS
  JOIN holders x ON x.holder_id=a.sender JOIN holders y ON y.holder_id=b.receiver WHERE a.amount>100 AND (x.holder_id=y.holder_id OR
  x.phone=y.phone OR lower(x.email)=lower(y.email)) GROUP BY 1;

-- r24-two-lengths
WITH t AS (SELECT p.sender s, p.receiver d, p.sent_ts ts, p.amount FROM p2p p JOIN (SELECT sender, avg(amount) mu FROM p2p GROUP BY 1) m
  ON m.sender=p.sender WHERE p.amount>1.50001*m.mu), r AS (SELECT 2 len, a.s, a.amount FROM t a JOIN t b ON b.s=a.d AND b.d=a.s AND
  b.ts>a.ts UNION ALL SELECT 3, a.s, a.amount FROM t a JOIN t b ON b.s=a.d AND b.ts>a.ts JOIN t c ON c.s=b.d AND c.d=a.s AND c.ts>b.ts)
  SELECT len, h.country, count(*) n, sum(amount) s FROM r LEFT JOIN holders h ON h.holder_id=r.s GROUP BY 1,2;

-- r25-pair-not-in
SELECT chain_id, count(*) n FROM txs t WHERE qty>11500 AND to_addr IS NOT NULL AND to_addr NOT IN (SELECT lower(address) FROM ramps r
  WHERE r.chain_id=t.chain_id AND fiat>5000) AND (chain_id, from_addr) NOT IN (SELECT chain_id, address FROM wallets WHERE
  wallet_type='contract') GROUP BY 1;
