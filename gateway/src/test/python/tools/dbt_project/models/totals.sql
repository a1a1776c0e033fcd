{{ config(materialized='table') }}
select src, count(*) as payments from {{ ref('paid') }} group by src
