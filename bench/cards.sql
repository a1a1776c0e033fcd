-- Card payments with UUIDs, and a crypto ledger with composite keys and wide decimals. Each unit of scale adds 2.8 million rows.
CREATE MACRO h(i, s) AS (hash(i * 1000003 + s + 1000 * (getvariable('seed') - 1)) % 1000000007)::BIGINT;
CREATE MACRO z(i, s, n) AS floor(pow(h(i,s) / 1000000007.0, 3) * n)::BIGINT;
CREATE MACRO mild(i, s, n) AS floor(pow(h(i,s) / 1000000007.0, 1.4) * n)::BIGINT;
CREATE MACRO uid(i) AS md5(i::VARCHAR)::UUID::VARCHAR;
SET VARIABLE n = (getvariable('scale') * 500000)::BIGINT;
CREATE MACRO n() AS getvariable('n');
CREATE TABLE holders AS SELECT uid(i) holder_id, 'Name' || (h(i,1)%5000) || ' ' || ['Smith','Ng','Okafor','Silva','Meier'][1+h(i,2)%5] ||
  (h(i,9)%300) full_name, CASE WHEN h(i,3)%20>0 THEN ['u','U'][1+h(i,12)%2] || (h(i,4)%(n()//45)) || CASE WHEN h(i,5)%9=0 THEN '+x'||(i%7)
  ELSE '' END || '@m' || (z(i,6,30)) || '.com' END email, '+44 ' || lpad((h(i,7)%(n()//30))::VARCHAR,9,'0') phone, 'C'||z(i,8,60) country,
  DATE '2020-01-01' + (h(i,10)%2300)::INT joined_on, (h(i,11)%100)::INT risk FROM range(n()//40) t(i);
CREATE TABLE cards AS SELECT 'tok_' || lpad(i::VARCHAR,10,'0') card_token, uid(h(i,1)%(n()//40)) holder_id, (400000+h(i,2)%900)::INT bin,
  ['debit','credit','prepaid'][1+z(i,3,3)] product, ((h(i,4)%200+5)*100)::DECIMAL(12,2) credit_limit FROM range(n()//25) t(i);
CREATE TABLE merchants AS SELECT 'M'||i merchant_id, ['SHOP','Cafe','CASINO','Crypto x','Fuel','Gift cards'][1+h(i,1)%6] || ' #' ||
  (h(i,5)%999) || ' ltd' trade_name, (5000+h(i,2)%120)::INT mcc, 'C'||z(i,3,60) country, CASE WHEN h(i,4)%3=0 THEN uid(h(i,6)%(n()//40))
  END owner_id, (h(i,7)%12000)/100.0-60 lat, (h(i,8)%36000)/100.0-180 lon FROM range(n()//200) t(i);
CREATE TABLE auths AS SELECT uid(i+1000000000) auth_id, 'tok_' || lpad(mild(i,1,n()//25)::VARCHAR,10,'0') card_token, CASE WHEN
  h(i,13)%200>0 THEN 'M'||z(i,2,n()//200) END merchant_id, TIMESTAMP '2026-01-01' + to_seconds(i*7776000//n() + h(i,3)%600) auth_ts,
  ((z(i,4,300000)+50)/100)::DECIMAL(14,2) amount, ['GBP','EUR','USD','NGN'][1+z(i,5,4)] currency, CASE WHEN h(i,6)%10=0 THEN 'declined'
  ELSE 'approved' END outcome, ['chip','ecom','contactless','keyed','atm'][1+h(i,7)%5] entry_mode, CASE WHEN h(i,8)%3>0 THEN
  '10.'||(h(i,9)%40)||'.'||(h(i,10)%250)||'.'||(h(i,11)%250) END ip, CASE WHEN h(i,8)%3>0 THEN 'dev-'||mild(i,12,n()//10) END device_id
  FROM range(n()) t(i);
CREATE TABLE settlements AS SELECT i settlement_id, uid(j+1000000000) auth_id, (TIMESTAMP '2026-01-02' + to_seconds(j*7776000//n() +
  h(i,3)%400000))::DATE settled_on, ((z(j,4,300000)+50 + CASE WHEN h(i,2)%30=0 THEN h(i,4)%5000 ELSE 0 END)/100)::DECIMAL(14,2) amount,
  CASE WHEN h(i,5)%25=0 THEN 'refund' ELSE 'sale' END kind FROM (SELECT i, h(i,21)%n() j FROM range(n()*7//10) t(i));
CREATE TABLE logins AS SELECT i login_id, uid(mild(i,1,n()//40)) holder_id, TIMESTAMP '2026-01-01' + to_seconds(h(i,2)%7776000) login_ts,
  'dev-'||mild(i,3,n()//10) device_id, '10.'||(h(i,4)%40)||'.'||(h(i,5)%250)||'.'||(h(i,6)%250) ip, h(i,7)%8>0 success,
  'Mozilla/5.0 ('||['Android 13','iPhone OS 17','Windows NT 10','X11 Headless'][1+z(i,8,4)]||') v'||(h(i,9)%60) agent FROM range(n()//2)
  t(i);
CREATE TABLE disputes AS SELECT i dispute_id, uid(h(i,1)%n()+1000000000) auth_id, ['fraud','not received','duplicate'][1+h(i,2)%3] reason,
  DATE '2026-02-01' + (h(i,3)%90)::INT opened_on FROM range(n()//150) t(i);
CREATE TABLE p2p AS SELECT i p2p_id, uid(s) sender, uid(CASE WHEN h(i,5)%2=0 THEN (s//30*30+h(i,2)%30)%(n()//40) ELSE z(i,2,n()//40) END)
  receiver, TIMESTAMP '2026-01-01' + to_seconds(h(i,3)%7776000) sent_ts, ((z(i,4,1000000)+100)/100)::DECIMAL(14,2) amount,
  ['rent','gift for you','invoice 2026-'||(h(i,7)%900),'loan back',NULL][1+h(i,6)%5] memo FROM (SELECT i, h(i,1)%(n()//40) s FROM
  range(n()//2) t(i));
CREATE TABLE wallets AS SELECT (i%3+1)::INT chain_id, '0x'||md5((i//3)::VARCHAR) address, CASE WHEN h(i,1)%4=0 THEN z(i,2,n()//400) END
  entity_id, ['eoa','eoa','eoa','eoa','contract'][1+h(i,3)%5] wallet_type, CASE WHEN i>300 THEN '0x'||md5((h(i,4)%(i//3))::VARCHAR) END
  funded_by FROM range(n()//60*3) t(i);
CREATE TABLE entities AS SELECT i entity_id, ['person','person','exchange','defi','otc','gambling','mixer'][1+z(i,1,7)] category,
  h(i,2)%200=0 sanctioned, 'J'||(h(i,3)%30) jurisdiction, ['kyc,retail','pep,kyc','offshore,shell,nokyc','retail'][1+h(i,4)%4] tags FROM
  range(n()//400) t(i);
CREATE TABLE txs AS SELECT (h(i,1)%3+1)::INT chain_id, i//50 block_no, (i%50)::INT tx_index, '0x'||md5(s::VARCHAR) from_addr, CASE WHEN
  h(i,9)%100>0 THEN '0x'||md5((CASE WHEN h(i,8)%2=0 THEN (s//20*20+h(i,3)%20)%(n()//60) ELSE z(i,3,n()//60) END)::VARCHAR) END to_addr,
  TIMESTAMP '2026-01-01' + to_seconds((i//50*50)*10368000//n()) block_time, 'T'||z(i,4,40) token,
  (z(i,5,1000000000)::DECIMAL(20,0)*0.00001234)::DECIMAL(38,18) qty, (h(i,6)%100000)/64.0 gas, h(i,7)%30>0 ok FROM (SELECT i,
  mild(i,2,n()//60) s FROM range(n()) t(i));
CREATE TABLE swaps AS SELECT (h(j,1)%3+1)::INT chain_id, j//50 block_no, (j%50)::INT tx_index, i log_no, z(i,2,3000)::INT pool_id,
  ['buy','sell'][1+h(i,3)%2] side, z(i,4,10000000)/16.0 usd FROM (SELECT i, h(i,31)%n() j FROM range(n()//2) t(i));
CREATE TABLE ramps AS SELECT i ramp_id, h(i,1)%(n()//100) customer_no, (h(i,2)%3+1)::INT chain_id,
  '0X'||upper(md5((h(i,3)%(n()//60))::VARCHAR)) address, ['in','out'][1+h(i,4)%2] direction, TIMESTAMP '2026-01-01' +
  to_seconds(h(i,5)%10368000) ramp_time, (z(i,6,1500000)/100)::DECIMAL(20,4) fiat FROM range(n()//4) t(i);
CREATE TABLE prices AS SELECT 'T'||t token, TIMESTAMP '2026-01-01' + to_hours(k) price_time, (h(t*10000+k,1)%4000+64)/64.0 usd FROM
  range(40) a(t), range(2880) b(k) WHERE h(t*10000+k,2)%10>0;
