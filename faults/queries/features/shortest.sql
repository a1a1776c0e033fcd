-- Paths in time order. Any of the shortest is right, so only their ends and lengths are compared.
SELECT accounts[0] AS start, accounts[length] AS account, size(hops.id) AS length
FROM shortest_paths(TABLE(SELECT * FROM transfers WHERE amount >= 850), 'src', 'dst',
                    from => TABLE(SELECT account FROM watchlist), max_length => 4, time => 'second')
