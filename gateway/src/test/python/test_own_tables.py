"""An analyst's own tables and views: private unless shared, and never another's to change."""

import ibis
import pytest


@pytest.fixture(scope="module")
def ada(gateway, add_user):
    session = gateway.connect(add_user("ada.l"))
    session.sql("CREATE TABLE watch AS SELECT * FROM VALUES (1), (2) AS v(id)")
    session.sql("CREATE VIEW watched AS SELECT dst FROM edges JOIN watch ON src = id")
    yield session
    session.sql("DROP VIEW watched")
    session.sql("DROP TABLE watch")


@pytest.fixture(scope="module")
def ben(gateway, add_user):
    return gateway.connect(add_user("ben"))


def values(session, sql, **parameters):
    return sorted(row[0] for row in session.sql(sql, parameters or None).collect())


def refused(session, sql, words):
    with pytest.raises(Exception, match=words):
        session.sql(sql).collect()


def test_an_analyst_keeps_and_changes_a_watchlist(ada):
    ada.sql("INSERT INTO watch VALUES (:id)", {"id": 10})
    ada.sql("DELETE FROM watch WHERE id = 1")
    ada.conf.set("spark.hypercube.param.least", "3")
    assert values(ada, "SELECT dst FROM watched WHERE dst >= :least") == [3, 8, 11]
    assert {table.name for table in ada.catalog.listTables()} >= {"edges", "watch", "watched"}
    assert [schema.name for schema in ada.catalog.listDatabases()] == ["public", "`ada.l`"]
    assert [column.name for column in ada.catalog.listColumns("watched")] == ["dst"]


def test_another_analyst_neither_sees_nor_changes_them(ada, ben):
    latest = max(values(ben, "CALL versions()"))
    pinned = f"`ada.l`.watch VERSION AS OF {latest}"
    for name in ("watch", "`ada.l`.watch", "`ada.l.watch`", "hypercube.`ada.l`.watched", pinned):
        refused(ben, f"SELECT * FROM {name}", "TABLE_OR_VIEW_NOT_FOUND")
    refused(ben, "CREATE VIEW peek AS SELECT * FROM `ada.l`.watch", "TABLE_OR_VIEW_NOT_FOUND")
    refused(ben, "SHOW TABLES IN `ada.l`", "SCHEMA_NOT_FOUND")
    for sql in (
        "DELETE FROM `ada.l`.watch",
        "DROP VIEW `ada.l`.watched",
        "CREATE TABLE `ada.l`.planted (x INT)",
        "CREATE OR REPLACE TABLE edges (x INT)",
        "CREATE VIEW hypercube.common AS SELECT 1",
        "CREATE TABLE piped AS SELECT TRANSFORM (src) USING 'id' FROM edges",
        "CALL share('`ada.l`.watch')",
        "CALL rollback(1)",
        "CALL compact('edges')",
    ):
        refused(ben, sql, "FORBIDDEN")
    assert "ada.l" not in str(ben.sql("CALL versions()").collect()) + str(ben.sql("SHOW SCHEMAS").collect())
    assert max(values(ben, "CALL versions()")) == latest


def test_sharing_lets_others_read_until_it_ends(ada, ben):
    ada.sql("CALL share('watched')")
    refused(ben, "SELECT * FROM `ada.l`.watched", "cannot be read")
    shared = ada.sql("CALL share('watch')").first().version
    ben.sql("CREATE TEMPORARY VIEW watch AS SELECT 77 AS id")
    kept = ben.sql("SELECT * FROM `ada.l`.watched")
    assert sorted(row[0] for row in kept.collect()) == values(ada, "SELECT * FROM watched")
    refused(ben, "UPDATE `ada.l`.watch SET id = 0", "FORBIDDEN")
    ada.sql("CALL share('watch', false)")
    refused(ben, f"SELECT * FROM `ada.l`.watch VERSION AS OF {shared}", "TABLE_OR_VIEW_NOT_FOUND")
    with pytest.raises(Exception, match="cannot be read|TABLE_CHANGED"):
        kept.collect()


def test_dropping_a_table_does_not_open_its_earlier_versions_again(ada, ben):
    ada.sql("CREATE TABLE slip AS SELECT 7 AS id")
    earlier = f"""SELECT * FROM `ada.l`.slip VERSION AS OF {ada.sql("CALL share('slip')").first().version}"""
    assert values(ben, earlier) == [7]
    ada.sql("CALL share('slip', false)")
    ada.sql("DROP TABLE slip")
    refused(ben, earlier, "TABLE_OR_VIEW_NOT_FOUND")
    assert values(ada, earlier) == [7]


def test_a_night_reads_as_each_querys_author(ada, admin):
    run = "CALL run(:sql, analyst => :analyst)"
    admin.sql(run, {"sql": "SELECT * FROM watch", "analyst": "ada.l"})
    with pytest.raises(Exception, match="TABLE_OR_VIEW_NOT_FOUND"):
        admin.sql(run, {"sql": "SELECT * FROM `ada.l`.watch", "analyst": "ben"})


def test_a_function_has_its_owners_names_and_its_callers_rights(ada, ben, admin):
    ada.sql("CREATE TABLE fees AS SELECT 5 AS fee")
    ada.sql("CREATE FUNCTION charged(n INT) RETURN n + (SELECT fee FROM fees)")
    call = "SELECT `ada.l`.charged(1) AS n"
    refused(ben, call, "UNRESOLVED_ROUTINE")
    refused(ben, "DESCRIBE FUNCTION `ada.l`.charged", "UNRESOLVED_ROUTINE")
    ada.sql("CALL share('charged')")
    refused(ben, call, "TABLE_OR_VIEW_NOT_FOUND")
    with pytest.raises(Exception, match="TABLE_OR_VIEW_NOT_FOUND"):
        admin.sql("CALL run(:sql, analyst => 'ben')", {"sql": call})
    ada.sql("CALL share('fees')")
    ben.sql("CREATE TEMPORARY VIEW fees AS SELECT 77 AS fee")
    assert values(ben, call) == values(ada, "SELECT charged(:n)", n=1) == [6]
    admin.sql("CALL run(:sql, analyst => 'ben')", {"sql": call})
    for sql in (
        "DROP FUNCTION `ada.l`.charged",
        "CREATE FUNCTION hypercube.common() RETURN 1",
        "CREATE FUNCTION piped() RETURNS TABLE RETURN SELECT TRANSFORM (src) USING 'id' FROM edges",
        "CREATE FUNCTION piped(n STRING DEFAULT (SELECT TRANSFORM (1) USING 'id' AS x)) RETURN n",
        "CREATE FUNCTION reflected() RETURN reflect('java.lang.Math', 'abs', -1)",
        "CREATE FUNCTION coded AS 'some.Function'",
    ):
        refused(ben, sql, "FORBIDDEN")
    ada.sql("CREATE FUNCTION dearer(n INT) RETURNS TABLE RETURN SELECT fee + n AS fee FROM fees")
    refused(ben, "FROM `ada.l`.dearer(2)", "TABLE_VALUED_FUNCTION")
    ada.sql("CALL share('dearer')")
    ben.sql("CREATE VIEW dearest AS FROM `ada.l`.dearer(3)")
    assert values(ben, "FROM `ada.l`.dearer(:n) UNION ALL FROM dearest", n=2) == [7, 8]
    ben.sql("DROP VIEW dearest")
    ada.sql("DROP FUNCTION dearer")
    ada.sql("DROP FUNCTION charged")
    ada.sql("DROP TABLE fees")
    refused(ben, call, "UNRESOLVED_ROUTINE")


def test_a_swept_query_passes_the_same_guards(ben, admin):
    sweep = "SWEEP (VALUES (1), (2) AS p(n)) "
    assert values(ben, sweep + "SELECT count(*) AS c FROM edges WHERE src = :n") == [1, 2]
    piped = sweep + "SELECT TRANSFORM (src) USING 'id' FROM edges WHERE src = :n"
    refused(ben, piped, "FORBIDDEN")
    with pytest.raises(Exception, match="FORBIDDEN"):
        admin.sql("CALL run(:sql, analyst => 'ben')", {"sql": piped})


def test_an_analyst_cannot_take_an_operators_key(ada, admin):
    assert not ada.sql("CALL change('DELETE FROM watch WHERE id = 0', key => 'tuesday')").first().repeated
    assert admin.sql("CALL loaded('tuesday')").first().version is None


def test_ibis_lists_and_reads_the_tables(ben):
    browser = ibis.pyspark.connect(ben)
    assert "public" in browser.list_databases()
    assert "edges" in browser.list_tables()
    assert browser.list_tables(database="public") == browser.list_tables()
    edges = browser.table("edges")
    assert edges.filter(edges.src == 1).count().execute() == values(ben, "SELECT count(*) FROM edges WHERE src = 1")[0]


def test_a_saved_drop_is_repeated_though_its_name_now_means_everybodys_table(ada, admin):
    admin.sql("CREATE TABLE twin AS SELECT 1 AS a")
    ada.sql("CREATE TABLE `ada.l`.twin AS SELECT 2 AS a")
    drop = "CALL change('DROP TABLE twin', key => :key)"
    version = ada.sql(drop, {"key": "twin"}).first().version
    assert ada.sql(drop, {"key": "twin"}).first()[:2] == (version, True)
    refused(ada, "CALL change('DROP TABLE twin', key => 'another')", "FORBIDDEN")
    admin.sql("DROP TABLE twin")
