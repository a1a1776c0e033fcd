{{ config(materialized='view') }}
select src, dst from {{ source('bank', 'edges') }} where src < {{ var('payers') }}
