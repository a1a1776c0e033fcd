{{ config(materialized='incremental', file_format='parquet') }}
select src, {{ var('payers') }} as run from {{ ref('totals') }}
{% if is_incremental() %} where src > (select max(src) from {{ this }}) {% endif %}
