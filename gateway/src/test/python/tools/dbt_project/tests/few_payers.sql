select * from {{ ref('merged') }} where src >= {{ var('allowed') }}
