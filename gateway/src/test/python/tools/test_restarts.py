"""The DB-API driver starts a statement again when workers are lost under it."""

import json
import logging

import pytest
from pyspark.errors import PySparkException

pytestmark = pytest.mark.timeout(600)


def losses(name, count):
    return f"int(reflect('hypercube.testing.WorkerLosses', 'strike', '{name}', {count}))"


@pytest.fixture
def connect(open_gateway, dbapi):
    return lambda: dbapi.connect(f"hypercube://127.0.0.1:{open_gateway.port}").cursor()


@pytest.mark.parametrize("table, start", [("selected", "SELECT"), ("named", "WITH unused AS (SELECT 1) SELECT")])
def test_a_query_runs_again_on_the_same_version(connect, table, start):
    cursor = connect().execute(f"CREATE TABLE {table} AS SELECT 1 AS n")
    between_runs = logging.Handler()
    between_runs.emit = lambda record: connect().execute(f"DELETE FROM {table}")
    logging.getLogger("hypercube").addHandler(between_runs)
    try:
        assert cursor.execute(f"{start} n, {losses(table, 2)} FROM {table}").fetchall() == [(1, 3)]
    finally:
        logging.getLogger("hypercube").removeHandler(between_runs)
    report = json.loads(cursor.execute("CALL report()").fetchone()[0])
    assert [run["error"]["code"] for run in report["earlier_runs"]] == ["WORKERS_LOST"] * 2
    assert cursor.execute(f"SELECT n FROM {table}").fetchall() == []


def test_a_stock_client_is_not_started_again_but_gets_the_code_first(open_gateway):
    with pytest.raises(PySparkException, match=r"^\[WORKERS_LOST\]"):
        open_gateway.connect().sql(f"SELECT {losses('stock', 1)} FROM range(0, 1, 1, 1)").collect()


def test_a_change_runs_again_under_its_key(connect):
    cursor = connect().execute("CREATE TABLE runs (n INT)")
    cursor.execute(f"INSERT INTO runs SELECT {losses('change', 2)} FROM range(0, 1, 1, 1)")
    assert cursor.execute("SELECT n FROM runs").fetchall() == [(3,)]


def test_the_sixth_loss_is_raised_and_so_is_the_first_of_what_no_key_repeats(connect, dbapi):
    for statement in (
        f"SELECT {losses('endless', 6)} FROM range(0, 1, 1, 1)",
        f"CACHE TABLE cached AS SELECT {losses('cache', 1)} AS n FROM range(0, 1, 1, 1)",
    ):
        with pytest.raises(dbapi.OperationalError, match="WORKERS_LOST"):
            connect().execute(statement)
