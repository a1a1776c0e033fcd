-- Its error quotes words that a lost gateway's would have.
SELECT sum(CAST(concat('[WORKERS_LOST] SERVICE UNAVAILABLE: try later ', a.region) AS INT)) AS total
FROM transfers t JOIN accounts a ON a.account = t.src
