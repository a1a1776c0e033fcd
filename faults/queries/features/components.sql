SELECT account, component
FROM components(TABLE(SELECT src, dst FROM transfers WHERE amount >= 985 AND src <> dst), 'src', 'dst')
