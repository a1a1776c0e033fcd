-- A result that takes several round trips to download.
SELECT m.id, m.batch, m.memo, a.region, a.batch AS opened FROM memos m JOIN accounts a ON a.account = m.account
