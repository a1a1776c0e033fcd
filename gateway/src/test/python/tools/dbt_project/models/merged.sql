{{ config(materialized='incremental', incremental_strategy='merge', unique_key='src') }}
select src, {{ var('payers') }} as run from {{ ref('totals') }} where src >= {{ var('payers') }} - 2
