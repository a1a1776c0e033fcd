"""dbt, set up as the manual says, keeps a model's rows and a seed's values."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.timeout(900)

MACROS = Path(__file__).parents[5] / "packages/dbt/hypercube.sql"
PROJECT = "{name: p, profile: p, flags: {send_anonymous_usage_stats: false}, models: {+file_format: iceberg}}"
PROFILE = "p: {target: t, outputs: {t: {type: spark, method: session, host: unused, schema: '`ann-marie`'}}}"


@pytest.fixture(scope="module")
def token(add_user):
    return add_user("ann-marie")


@pytest.fixture
def rows(gateway, token):
    return lambda table: sorted(map(tuple, gateway.connect(token).table(table).collect()))


@pytest.fixture
def dbt(gateway, token, tmp_path):
    for folder in "macros", "models", "seeds":
        (tmp_path / folder).mkdir()
    shutil.copy(MACROS, tmp_path / "macros")
    (tmp_path / "dbt_project.yml").write_text(PROJECT)
    (tmp_path / "profiles.yml").write_text(PROFILE)

    def run(*words):
        remote = {"SPARK_REMOTE": f"sc://localhost:{gateway.port}/;use_ssl=true;token={token}", "DO_NOT_TRACK": "1"}
        command = [Path(sys.executable).with_name("dbt"), "--no-use-colors", *words]
        return subprocess.run(command, cwd=tmp_path, env=os.environ | remote, capture_output=True, text=True).stdout

    return run


def test_an_incremental_model_keeps_its_rows(dbt, rows, tmp_path):
    model = "{{ config(materialized='incremental') }} select cast('{{ var('day') }}' as int) as day"
    (tmp_path / "models/days.sql").write_text(model)
    for day in range(3):
        assert "PASS=1" in (output := dbt("run", "--vars", f"{{day: {day}}}")), output
    assert "CAST_INVALID_INPUT" in (output := dbt("run", "--full-refresh", "--vars", "{day: none}")), output
    assert rows("days") == [(0,), (1,), (2,)]
    assert "PASS=1" in (output := dbt("run", "--full-refresh", "--vars", "{day: 7}")), output
    assert rows("days") == [(7,)]


def test_no_model_is_built_in_another_session_than_the_runs(dbt, tmp_path):
    """The first model leaves the session as a new one would be."""
    hook = "{{ config(materialized='table', pre_hook='drop view session_in_which_dbt_began') }}"
    (tmp_path / "models/a_first.sql").write_text(f"{hook} select 1 as n")
    (tmp_path / "models/b_second.sql").write_text("{{ config(materialized='table') }} select 1 as n")
    assert "PASS=0 WARN=0 ERROR=2" in (output := dbt("run")), output


def test_an_operation_has_ansi_mode_too(dbt, tmp_path):
    sql = "create table converted as select int('x') as n"
    operation = '{% macro convert() %}{% do run_query("' + sql + '") %}{% endmacro %}'
    (tmp_path / "macros/convert.sql").write_text(operation)
    assert "CAST_INVALID_INPUT" in (output := dbt("run-operation", "convert")), output


def test_a_listing_spells_its_schema_as_it_was_asked(admin):
    for schema in "public", "hypercube.public", "`hypercube`.`public`":
        listed = admin.sql(f"/* in 😀 */ show table extended in {schema} like 'edges' -- like").collect()
        assert [row.namespace for row in listed] == [schema]


def test_a_seed_has_the_values_of_its_file(dbt, rows, tmp_path):
    seed = tmp_path / "seeds/watched.csv"
    seed.write_text("account,name\n17,it's 5% ${a}\n18,\n19,CORP\\nina\n4111111111111111111,bob\n")
    (tmp_path / "seeds/empty.csv").write_text("account,name\n")
    wanted = [(17, "it's 5% ${a}"), (18, None), (19, "CORP\\nina"), (4111111111111111111, "bob")]
    assert "PASS=2" in (output := dbt("seed")), output
    assert (rows("watched"), rows("empty")) == (wanted, [])
    seed.write_text(f"account,name\n{2**64},ann\n")
    assert "ERROR=1" in (output := dbt("seed")), output
    assert rows("watched") == wanted


def test_a_table_outlasts_a_failed_run_whatever_its_format(dbt, rows, tmp_path):
    model = "{{ config(materialized='table', file_format='parquet') }} select int('{{ var('n') }}') as n"
    (tmp_path / "models/plain.sql").write_text(model)
    for n in 1, 2:
        assert "PASS=1" in (output := dbt("run", "--vars", f"{{n: {n}}}")), output
    assert "CAST_INVALID_INPUT" in (output := dbt("run", "--vars", "{n: x}")), output
    assert rows("plain") == [(2,)]


def test_without_the_macros_a_seed_and_a_drop_are_refused(dbt, rows, tmp_path):
    (tmp_path / "macros/hypercube.sql").unlink()
    (tmp_path / "seeds/bare.csv").write_text("account\n4111111111111111111\n")
    (tmp_path / "models/history.sql").write_text("{{ config(materialized='incremental') }} select 1 as n")
    (tmp_path / "models/whole.sql").write_text("{{ config(materialized='table') }} select 1 as n")
    assert "hypercube.sql" in (output := dbt("seed")) and "ERROR=1" in output, output
    for _ in range(2):
        assert "PASS=2" in (output := dbt("run")), output
    assert "PASS=1 WARN=0 ERROR=1" in (output := dbt("run", "--full-refresh")) and "hypercube.sql" in output, output
    assert rows("history") == [(1,), (1,)]
