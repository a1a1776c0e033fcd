"""An analyst's tools at a secure gateway: the DB-API driver as pip installs it, SQLAlchemy, pandas and dbt."""

import importlib
import math
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pandas
import pytest
import sqlalchemy as sa
from relay import Relay

from conftest import ACCOUNTS, ADMIN_TOKEN, free_port

pytestmark = pytest.mark.timeout(600)

HERE = Path(__file__).parent
ENDLESS = "SELECT max(xxhash64(id)) FROM range(0, 1000000000000000, 1, 1)"
LARGE = "SELECT id, uuid() FROM range(0, 200000, 1, 4)"


@pytest.fixture(scope="module")
def url(gateway, add_user, dbapi):
    return f"hypercube://:{add_user('tess')}@localhost:{gateway.port}?ca={gateway.folder}/cert.pem"


@pytest.fixture
def cursor(url):
    with importlib.import_module("hypercube").connect(url) as connection:
        yield connection.cursor()


@pytest.fixture(scope="module")
def engine(url):
    return sa.create_engine(url)


def failure(dbapi, action, *arguments):
    with pytest.raises(dbapi.Error) as raised:
        action(*arguments)
    return type(raised.value).__name__, raised.value.code


def await_rows(cursor, sql, running):
    while not cursor.execute(sql).fetchall():
        assert not running.done(), running.result()
        time.sleep(0.1)


def test_values_come_back_as_they_were_sent(cursor, gateway):
    values = [
        *(None, True, -1, 2**31, -(2**63), 0.1, -math.inf, "", "it's \\ ? :a ${x} -- \n é", b"\x00'\xff"),
        *(Decimal("-0.000000000001"), Decimal("9" * 20 + "." + "9" * 18), Decimal("1E+3"), 10**30),
        *(date(1, 1, 1), datetime(2026, 3, 8, 2, 30, 0, 7), datetime(2026, 11, 1, 6, 30, 0, 7, UTC)),
        *(timedelta(days=-2, microseconds=1), [1, None, 2**40], [], [[1], [2, None]]),
        {"a": Decimal("10.5"), "b": Decimal("0.125"), "c": None},
    ]
    cursor.execute("SET spark.sql.session.timeZone = America/New_York")
    marks = ", ".join("?" * len(values))
    for sql in (f"SELECT {marks}", f"WITH v AS (SELECT 1) SELECT {marks} FROM v"):
        row = cursor.execute(sql, values).fetchone()
        # Python finds no time of a repeated hour equal to one of another zone.
        assert [v.astimezone(UTC) if getattr(v, "tzinfo", None) else v for v in row] == values
    assert cursor.execute("SELECT :a AS x, :a + 1 AS x", {"a": 1}).fetchall() == [(1, 2)]
    assert any(f'"SELECT {marks}"' in line.get("text", "") for line in gateway.audit() if line["user"] == "tess")


def test_a_result_is_described_and_fetched_in_pieces(cursor, dbapi):
    cursor.execute("SELECT 1.50 AS amount, 'a' AS name, current_date() AS day WHERE false")
    assert [column[1] for column in cursor.description] == [dbapi.NUMBER, dbapi.STRING, dbapi.DATETIME]
    assert cursor.description[0][:6] == ("amount", "decimal(3,2)", None, None, 3, 2)
    assert (cursor.rowcount, cursor.fetchone()) == (0, None)
    assert cursor.execute(LARGE).rowcount == 200000
    rows = [cursor.fetchone(), *cursor.fetchmany(5000), next(iter(cursor)), *cursor.fetchall()]
    assert [row[0] for row in rows] == cursor.fetch_arrow_table()["id"].to_pylist() == list(range(200000))


def test_errors_have_their_codes_and_leave_no_rows(cursor, dbapi, gateway):
    late = "SELECT 1 / (id - 199999) FROM range(0, 200000, 1, 4)"
    for sql, code in (("SELEC 1", "BAD_SQL"), (late, "BAD_SQL"), ("DELETE FROM edges", "FORBIDDEN")):
        cursor.execute("SELECT 1")
        assert failure(dbapi, cursor.execute, sql) == ("ProgrammingError", code)
        assert failure(dbapi, cursor.fetchall)[0] == "ProgrammingError"
    assert any(line["user"] == "tess" and line.get("status") == "refused" for line in gateway.audit())
    for value in (Decimal("NaN"), 10**38, object(), "\ud800", pandas.Timestamp(1)):
        assert failure(dbapi, cursor.execute, "SELECT ?", [value]) == ("DataError", "BAD_SQL")
    cursor.execute("SELECT make_date(9999, 12, 31) + 1")
    assert failure(dbapi, cursor.fetchone) == failure(dbapi, cursor.fetchall) == ("DataError", "BAD_SQL")


def test_connecting(dbapi, url, gateway):
    place, nowhere = f"localhost:{gateway.port}", f"localhost:{free_port()}"
    assert failure(dbapi, lambda: dbapi.connect(url, token="wrong")) == ("OperationalError", "BAD_CREDENTIALS")
    assert failure(dbapi, dbapi.connect, url.replace(place, nowhere)) == ("OperationalError", "GATEWAY_UNAVAILABLE")
    assert failure(dbapi, dbapi.connect, url + "&tls=no") == ("InterfaceError", "BAD_OPTION")
    with dbapi.connect(url.replace(place, nowhere + "/tess") + f"&standby={place}") as connection:
        assert connection.cursor().execute("SELECT current_schema()").fetchone() == ("tess",)
    assert failure(dbapi, connection.cursor)[0] == "InterfaceError"


def test_a_change_runs_once_and_counts_its_rows(cursor, dbapi):
    cursor.execute("CREATE TABLE counted (n INT)")
    assert cursor.executemany("/* ? */ INSERT INTO counted VALUES (?), (?)", [(1, 2), (3, 4)]).rowcount == 4
    assert failure(dbapi, cursor.executemany, "INSERT INTO counted VALUES (?)", [[8], [object()]])[0] == "DataError"
    assert cursor.execute("WITH v AS (SELECT 5) INSERT INTO counted FROM v").rowcount == -1
    assert cursor.execute("UPDATE counted SET n = n + 10 WHERE n = 1").rowcount == -1
    assert cursor.execute("-- old\nDELETE FROM counted WHERE n < ?", [4]).rowcount == 2
    assert sorted(cursor.execute("FROM counted")) == [(4,), (5,), (11,)]
    assert cursor.execute("INSERT OVERWRITE counted VALUES (7)").rowcount == 1
    assert failure(dbapi, cursor.connection.rollback)[0] == "NotSupportedError"


@pytest.mark.parametrize(("start", "code"), [("", "CANCELLED"), ("CREATE TABLE stopped AS ", "OUTCOME_UNKNOWN")])
def test_another_thread_cancels(cursor, dbapi, start, code):
    watcher = cursor.connection.cursor()
    with ThreadPoolExecutor() as threads:
        running = threads.submit(failure, dbapi, cursor.execute, f"{start}SELECT ({ENDLESS}) AS n")
        await_rows(watcher, "CALL queries()", running)
        cursor.cancel()
        assert running.result() == ("OperationalError", code)
    while watcher.execute("CALL queries()").fetchall():
        time.sleep(0.1)
    assert cursor.execute("SHOW TABLES LIKE 'stopped'").fetchall() == []


def test_a_change_in_doubt_is_made_once_under_its_key(cursor, dbapi):
    cursor.execute("CREATE TABLE doubted (n BIGINT)")
    watcher = cursor.connection.cursor()
    with ThreadPoolExecutor() as threads:
        running = threads.submit(cursor.execute, f"INSERT INTO doubted {ENDLESS}")
        await_rows(watcher, "CALL queries()", running)
        cursor.cancel()
        key = running.exception().key
    repeats = [cursor.execute("INSERT INTO doubted VALUES (?)", [7], key=key).fetchone()[1] for _ in range(2)]
    assert repeats == [False, True]
    assert cursor.execute("INSERT INTO doubted VALUES (?)", [8]).rowcount == 1
    assert sorted(cursor.execute("SELECT * FROM doubted")) == [(7,), (8,)]
    assert failure(dbapi, lambda: cursor.execute("SELECT 1", key="a,b")) == ("ProgrammingError", "BAD_OPTION")


def test_a_repeat_that_its_key_cannot_protect_is_refused(dbapi, gateway):
    url = f"hypercube://:{ADMIN_TOKEN}@localhost:{gateway.port}?ca={gateway.folder}/cert.pem"
    with dbapi.connect(url) as connection:
        cursor, files = connection.cursor(), gateway.folder / "repeated_files"
        cursor.execute("CREATE TABLE repeated (n INT)")
        cursor.execute(f"INSERT OVERWRITE DIRECTORY '{files}' USING parquet SELECT 0 AS n")
        cursor.execute(f"CREATE TEMPORARY VIEW files (n INT) USING parquet OPTIONS (path '{files}')")
        change = "CALL change('INSERT INTO repeated VALUES (1)')"
        for sql in (f"BEGIN {change}; END", "INSERT INTO files VALUES (1)", "CALL expire(keep => 1)"):
            with pytest.raises(dbapi.ProgrammingError, match="BAD_OPTION.*single load or change"):
                cursor.execute(sql, key="first")
        assert [cursor.execute(change, key="first").fetchone()[1] for _ in range(2)] == [False, True]
        both = "WITH v AS (FROM files UNION ALL FROM repeated) FROM v"
        assert sorted(cursor.execute(both, key="first")) == [(0,), (1,)]
        cursor.execute("DROP TABLE repeated")


def test_pandas_writes_and_reads(engine):
    frame = pandas.DataFrame(
        {
            "id": range(1500),
            "select": ["a'\\", None, "%s"] * 500,
            "rate %": [0.1, None, 1e300] * 500,
            "at": pandas.to_datetime(["2026-03-08 02:30:00.000007", None, "1969-12-31 23:59:59.000000"] * 500),
        }
    )
    assert frame.set_index("id").to_sql("framed", engine) == 1500
    pandas.testing.assert_frame_equal(pandas.read_sql("framed", engine).sort_values("id", ignore_index=True), frame)
    query = sa.text("SELECT count(*) AS n FROM framed WHERE `select` = :text AND id IN :ids")
    query = query.bindparams(sa.bindparam("ids", expanding=True))
    assert pandas.read_sql(query, engine, params={"text": "a'\\", "ids": [0, 1, 2, 3, 4, 6]}).n[0] == 3
    assert sum(map(len, pandas.read_sql("SELECT * FROM edges", engine, chunksize=77))) == 2 * ACCOUNTS


def test_sqlalchemy_creates_reflects_and_queries(engine, ann):
    ann.sql("CREATE TABLE secret AS SELECT 1 AS n")
    columns = {"amount": sa.Numeric(20, 2), "name": sa.String(9), "at": sa.DateTime(True), "tags": sa.ARRAY(sa.Integer)}
    key = sa.Column("id", sa.BigInteger, primary_key=True, autoincrement=False)
    made = sa.Table("pay", sa.MetaData(), key, *(sa.Column(*column) for column in columns.items()))
    made.create(engine)
    row = (1, Decimal("123456789012345678.91"), "it's\\${a}", datetime(2026, 1, 1, tzinfo=UTC), [1, 2])
    with engine.begin() as connection:
        assert connection.execute(made.insert().values([row, (2, None, None, None, None)])).rowcount == 2
        connection.exec_driver_sql("CREATE VIEW paying AS SELECT id, map(1, name) AS m FROM pay")

    inspector = sa.inspect(engine)
    assert inspector.get_schema_names() == ["public", "tess"]
    assert {"edges", "pay"} == {"edges", "pay", "paying", "secret"} & set(inspector.get_table_names())
    assert inspector.get_view_names("tess") == ["paying"]
    assert inspector.get_view_definition("paying").endswith("FROM pay")
    assert str(inspector.get_columns("paying")[1]["type"]) == "map<int,string>"
    assert inspector.has_table("paying") and not inspector.has_table("secret", "ann")
    with pytest.raises(sa.exc.NoSuchTableError):
        inspector.get_columns("secret", "ann")
    found = sa.MetaData()
    found.reflect(engine, "tess", views=True)
    pay = found.tables["tess.pay"]
    assert [c.type.compile(engine.dialect) for c in pay.c] == [c.type.compile(engine.dialect) for c in made.c]

    with engine.connect() as connection:
        named = sa.select(pay).where(pay.c.name == row[2])
        assert connection.execute(named).all() == [row]
        spelled_out = named.compile(engine, compile_kwargs={"literal_binds": True})
        assert connection.exec_driver_sql(str(spelled_out)).all() == [row]
        assert connection.scalars(sa.select(pay.c.id).order_by(pay.c.id).offset(1)).all() == [2]
        halves = sa.select(pay.c.id / 2, pay.c.id // 2).where(pay.c.id.not_in([])).order_by(pay.c.id).limit(1)
        assert connection.execute(halves).all() == [(0.5, 0)]


def test_dbt_builds_and_tests_twice(gateway, add_user, tmp_path):
    token = add_user("dora")
    dora = gateway.connect(token)
    project = shutil.copytree(HERE / "dbt_project", tmp_path / "project")

    (project / "macros").mkdir()
    shutil.copy(HERE.parents[4] / "packages/dbt/hypercube.sql", project / "macros")

    def build(variables):
        remote = {"SPARK_REMOTE": f"sc://localhost:{gateway.port}/;use_ssl=true;token={token}", "DO_NOT_TRACK": "1"}
        command = [Path(sys.executable).with_name("dbt"), "--no-use-colors", "build", "--vars", variables]
        return subprocess.run(command, cwd=project, env=os.environ | remote, capture_output=True, text=True).stdout

    def rows(table):
        return sorted(map(tuple, dora.table(table).collect()))

    assert "PASS=7 WARN=0 ERROR=0" in (output := build("{payers: 2, allowed: 2}")), output
    output = build("{payers: 3, allowed: 2}")
    assert "PASS=6 WARN=0 ERROR=1" in output and "FAIL 1 few_payers" in output, output
    assert rows("totals") == [(0, 2), (1, 2), (2, 2)]
    assert rows("appended") == [(0, 2), (1, 2), (2, 3)]
    assert rows("merged") == [(0, 2), (1, 3), (2, 3)]


def test_what_dbt_needs_opens_nothing_else(gateway, ann, admin):
    admin.sql("CREATE TABLE ann.listed AS SELECT 1 AS n")
    assert [row.tableName for row in ann.sql("SHOW TABLE EXTENDED IN ann LIKE 'l*'").collect()] == ["listed"]
    other = gateway.connect(admin.sql("CALL add_user('olga')").first().token)
    assert [row.tableName for row in other.sql("SHOW TABLE EXTENDED LIKE '*'").collect()] == ["edges"]
    for schema, words in (("ann", "SCHEMA_NOT_FOUND"), ("spark_catalog.default", "FORBIDDEN")):
        with pytest.raises(Exception, match=words):
            other.sql(f"SHOW TABLE EXTENDED IN {schema} LIKE '*'").collect()
    hive = {"spark.sql.catalogImplementation": "hive"}
    with pytest.warns(match="CANNOT_MODIFY_STATIC_CONFIG"):
        other.conf._set_all(hive, silent=True)
    with pytest.raises(Exception, match="FORBIDDEN"):
        other.conf._set_all(hive | {"spark.hypercube.enabled": "false"}, silent=True)


def held(dbapi, url, gateway, threads, cursor, table):
    """An INSERT that is saved but unanswered, and a query that has a part of its rows, each behind a relay."""
    cursor.execute(f"CREATE TABLE {table} (n INT)")
    relays = Relay(gateway.port), Relay(gateway.port)
    writer, reader = (dbapi.connect(url.replace(f":{gateway.port}?", f":{relay.port}?")).cursor() for relay in relays)
    relays[0].hold_replies_after(0)
    relays[1].hold_replies_after(3 << 20)
    writing = threads.submit(writer.execute, f"INSERT INTO {table} VALUES (1)")
    await_rows(cursor, f"SELECT * FROM {table}", writing)
    reading = threads.submit(reader.execute, LARGE)
    relays[1].holding.wait()
    assert not writing.done() and not reading.done()
    return relays, writing, reading


def test_a_broken_connection_loses_and_repeats_nothing(dbapi, url, gateway, cursor):
    with ThreadPoolExecutor() as threads:
        relays, writing, reading = held(dbapi, url, gateway, threads, cursor, "resumed")
        for relay in relays:
            relay.cut()
        assert writing.result().rowcount == 1
        assert [row[0] for row in reading.result()] == list(range(200000))
    assert cursor.execute("SELECT * FROM resumed").fetchall() == [(1,)]


def test_a_crash_gives_no_part_of_a_result_and_no_second_change(dbapi, url, gateway, cursor):
    """It comes last, since the fixtures' sessions end with the gateway."""
    engine = sa.create_engine(url, pool_pre_ping=True)
    engine.connect().close()
    with ThreadPoolExecutor() as threads:
        relays, writing, reading = held(dbapi, url, gateway, threads, cursor, "crashed")
        gateway.kill()
        gateway.start()
        for relay in relays:
            relay.cut()
        assert failure(dbapi, writing.result) == ("OperationalError", "OUTCOME_UNKNOWN")
        key = writing.exception().key
        assert f"key='{key}'" in str(writing.exception())
        assert failure(dbapi, reading.result) == ("OperationalError", "GATEWAY_UNAVAILABLE")
    assert failure(dbapi, cursor.execute, "SELECT 1") == ("OperationalError", "GATEWAY_UNAVAILABLE")
    with dbapi.connect(url) as connection:
        assert connection.cursor().execute("INSERT INTO crashed VALUES (?)", [1], key=key).fetchone()[1] is True
    assert pandas.read_sql("SELECT * FROM crashed", engine).n.tolist() == [1]
