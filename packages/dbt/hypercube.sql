{# Keeps dbt-spark from altering values or dropping tables at a hypercube gateway. Copy it into your project's macros/. #}

{# dbt-spark turns ANSI mode off before each statement, by these settings. #}
{% macro statement(name=None, fetch_result=False, auto_begin=True, language='sql') %}
  {%- if execute -%}
    {%- set settings = adapter.config.credentials.server_side_parameters -%}
    {%- if settings.get('spark.sql.ansi.enabled') != 'true' -%}
      {%- do adapter.execute('create or replace temporary view session_in_which_dbt_began as select 1') -%}
      {%- do settings.update({'spark.sql.ansi.enabled': 'true'}) -%}
    {%- endif -%}
    {%- set code = caller() -%}
    {%- call dbt.statement(name, fetch_result, auto_begin, language) -%}{{ code }}{%- endcall -%}
  {%- endif -%}
{% endmacro %}

{# After a failover, dbt-spark would go on in a new session, which lacks whatever the hooks have set. #}
{% macro run_hooks(hooks, inside_transaction=True) %}
  {% if execute and adapter.config.credentials.server_side_parameters.get('spark.sql.ansi.enabled') == 'true' %}
    {% do run_query('describe session_in_which_dbt_began') %}
  {% endif %}
  {{ return(dbt.run_hooks(hooks, inside_transaction)) }}
{% endmacro %}

{# dbt-spark replaces a table in one version only if its format is Iceberg, as that of every table here is. #}
{% macro hypercube_replace_table() %}
  {% do config.model.config.extra.update({'file_format': 'iceberg'}) %}
  {{ return(dbt.materialization_table_spark()) }}
{% endmacro %}

{% materialization table, adapter='spark' %}
  {{ return(hypercube_replace_table()) }}
{% endmaterialization %}

{# dbt-spark drops an incremental model before a full refresh. #}
{% materialization incremental, adapter='spark' %}
  {% if should_full_refresh() %}
    {{ return(hypercube_replace_table()) }}
  {% endif %}
  {{ return(dbt.materialization_incremental_spark()) }}
{% endmaterialization %}

{# dbt-spark drops a seed, and inserts each number as a float, a blank as 'None', and text without escapes. #}
{% macro spark__load_csv_rows(model, agate_table) %}
  {{ return('') }}
{% endmacro %}

{% macro spark__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {{ return(create_csv_table(model, agate_table)) }}
{% endmacro %}

{% macro spark__create_csv_table(model, agate_table) %}
  {% set types = model['config'].get('column_types', {}) %}
  {% set sql %}
    create or replace table {{ this.render() }} as select
    {% for name in agate_table.column_names -%}
      cast(col{{ loop.index }} as {{ types.get(name) or adapter.convert_type(agate_table, loop.index0) }})
        as `{{ name | string | replace('`', '``') }}`{{ ',' if not loop.last }}
    {% endfor %}
    from values
    {% for row in agate_table.rows or [[none] * agate_table.column_names | length] -%}
      ({% for value in row %}{{ hypercube_text(value) }}{{ ',' if not loop.last }}{% endfor %}){{ ',' if not loop.last }}
    {% endfor %}
    {{ 'where false' if not agate_table.rows }}
  {% endset %}
  {% do adapter.add_query(sql, abridge_sql_log=True) %}
  {{ return(sql) }}
{% endmacro %}

{% macro hypercube_text(value) %}
  {% if value is none %}
    {{ return('null') }}
  {% endif %}
  {% set is_whole = value is number and value is not boolean and value == value | int %}
  {% set text = (value | int if is_whole else value) | string %}
  {{ return("'" ~ text | replace('\\', '\\\\') | replace("'", "\\'") | replace('$', '\\u0024') ~ "'") }}
{% endmacro %}
