-- A search of several rounds, which stops at hubs.
SELECT start, account, length
FROM reach(TABLE(SELECT src, dst FROM transfers WHERE amount >= 900), 'src', 'dst',
           from => TABLE(SELECT account FROM watchlist), max_length => 4, max_fanout => 4)
