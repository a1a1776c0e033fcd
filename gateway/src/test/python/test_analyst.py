"""What an analyst can do with the stock client."""

import contextlib
import gc
import json
import ssl
import time
import urllib.error
import urllib.request
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from conftest import ACCOUNTS, ADMIN_TOKEN
from known_issue import known_issue
from pyspark.errors import PySparkException
from pyspark.sql import Window
from pyspark.sql import functions as F

TRIANGLES = """SELECT count(*) AS rings FROM edges a
JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src"""
ENDLESS = "SELECT sum(hash(id)) FROM range(0, 1000000000000, 1, 1)"


def await_running(session, query_id):
    while session.sql("CALL status(:id, 100)", {"id": query_id}).first().state in ("unknown", "queued"):
        pass


@pytest.mark.timeout(300)
def test_the_estimate_comes_before_and_the_report_after(gateway, ann):
    ann.sql("SET spark.hypercube.version = 1")
    estimate = json.loads(ann.sql("CALL explain(:sql)", {"sql": TRIANGLES}).first().estimate)
    assert ann.sql(TRIANGLES).collect()[0].rings == 3 * ACCOUNTS
    report = json.loads(ann.sql("CALL report()").first().report)
    assert (report["status"], report["version"]) == ("complete", 1)
    assert report["estimated_rows"] == estimate["estimated_rows"] > 0
    # A plain query's end is logged just after its client can see it.
    while len(lines := [line for line in gateway.audit() if line.get("id") == report["id"]]) < 2:
        time.sleep(0.02)
    started, ended = lines
    assert (started["user"], started["version"], started["text"]) == ("ann", 1, TRIANGLES)
    assert ended["status"] == "complete"
    assert ended["first_estimated_rows"] == estimate["estimated_rows"]
    assert 'hypercube_queries_total{action="query",outcome="COMPLETE"}' in gateway.page("metrics")
    assert {"hypercube_store_up 1", "hypercube_nights 0"} <= set(gateway.page("metrics").splitlines())


def test_a_dataframe_is_asked_what_is_new_and_rings_are_drawn(admin, ann):
    hunt = ann.sql("FROM rings(TABLE(edges), 'src', 'dst', through => array(5))").select("accounts")
    assert ann.sql("SELECT * FROM since(TABLE({hunt}), :v)", {"v": 0}, hunt=hunt).count() == 3
    assert ann.sql("SINCE VERSION 1 SELECT * FROM edges WHERE src > :least", {"least": 0}).count() == 0
    drawing = ann.sql("CALL draw(:sql)", {"sql": "FROM paths(TABLE(edges), 'src', 'dst', 1, from => 5)"}).first()
    assert '"accounts":["5","6"]' in drawing.html and drawing.notebook.startswith("<div><iframe sandbox")


def test_rows_wait_until_their_estimate_is_announced(ann):
    with ThreadPoolExecutor() as threads:
        run = threads.submit(ann.sql, "CALL show(:sql, id => 'told', announce => true)", {"sql": TRIANGLES})
        while (status := ann.sql("CALL status('told', 1000)").first()).estimate is None:
            assert status.state != "complete"
        assert json.loads(status.estimate)["estimated_rows"] > 0
        assert run.result().first().rings == 3 * ACCOUNTS


def test_announcing_a_query_does_not_count_as_running_it(gateway, add_user):
    planner = gateway.connect(add_user("planner"))
    planner.conf.set("spark.hypercube.share", "true")
    for reduce in ["false", "true"]:
        planner.conf.set("spark.hypercube.reduce", reduce)
        planner.sql("CALL check(:sql, expect => true)", {"sql": TRIANGLES})
    assert [line for line in gateway.audit() if line["user"] == "planner" and line["status"] != "received"] == []


def test_work_outside_the_cube_shows_progress(ann):
    half_endless = "SELECT sum(hash(id)) FROM (FROM range(0, 2, 1, 2) UNION ALL FROM range(0, 1000000000000, 1, 2))"
    with ThreadPoolExecutor() as threads:
        threads.submit(ann.sql, "CALL run(:sql, id => 'half')", {"sql": half_endless})
        try:
            while (status := ann.sql("CALL status('half', 100)").first()).progress < 0.5:
                pass
        finally:
            ann.sql("CALL cancel('half')")
    assert (status.phase, status.progress) == ("step 1", 0.5)


def test_dataframes_views_and_functions(ann):
    edges = ann.table("edges")
    watched = ann.createDataFrame([(1,), (2,)], "account bigint")
    ranked = edges.join(watched, edges.src == watched.account).withColumn(
        "rank", F.row_number().over(Window.partitionBy("src").orderBy("dst"))
    )
    assert len(ranked.where("rank = 1").toPandas()) == 2
    ranked.createOrReplaceTempView("ranked")
    ann.sql("CREATE TEMPORARY FUNCTION twice(x BIGINT) RETURNS BIGINT RETURN 2 * x")
    ann.sql("CREATE TEMPORARY VIEW doubled AS SELECT twice(src) AS n FROM ranked")
    assert ann.sql("SELECT max(n) FROM doubled WHERE n > :least", {"least": 0}).first()[0] == 4
    ann.sql("DROP VIEW doubled")
    ranked.show()
    ranked.explain()
    assert ann.catalog.tableExists("edges")
    assert [table.name for table in ann.catalog.listTables()] == ["edges"]


@pytest.mark.parametrize(
    "sql",
    [
        "SHOW TABLES",
        "SHOW PROCEDURES",
        "DESCRIBE edges",
        "DESCRIBE FUNCTION abs",
        "SET spark.hypercube.workers",
        "RESET spark.hypercube.workers",
        "CALL versions()",
        "EXPLAIN " + TRIANGLES,
        "EXPLAIN ANALYZE " + TRIANGLES,
        "WITH e(a, b) AS (FROM edges) SELECT DISTINCT a FROM e GROUP BY a HAVING count(*) > 1 ORDER BY 1 LIMIT 2",
        "SELECT * FROM edges WHERE src IN (SELECT * FROM VALUES (1), (2)) UNION ALL SELECT 1, 2 EXCEPT SELECT 3, 4",
        "SELECT * FROM edges LATERAL VIEW explode(array(src, dst)) t AS account",
        "SELECT * FROM rings(TABLE(edges), 'src', 'dst', 3, 3)",
    ],
)
def test_ordinary_sql(ann, sql):
    ann.sql(sql).collect()


def test_a_session_can_be_made_again_from_its_state(gateway, add_user):
    token = add_user("mover")
    first, second = gateway.connect(token), gateway.connect(token)
    first.sql("CALL pin(1)")
    first.sql("SET TIME ZONE 'Europe/Berlin'")
    state = first.sql("CALL session_state()").collect()
    settings = [row for row in state if row.item.startswith("setting ")]
    assert [row.item for row in settings] == [
        "setting spark.hypercube.pin",
        "setting spark.hypercube.version",
        "setting spark.sql.session.timeZone",
    ]
    for row in settings:
        second.sql(*row.restore)
    assert second.sql("CALL session_state()").collect() == state
    for row in settings:
        second.sql(row.remove)


def test_own_results_can_be_written_and_read(ann):
    home = ann.sql("CALL whoami()").first().results
    ann.sql("CALL run(:sql, out => 'night/rings')", {"sql": TRIANGLES})
    assert ann.read.parquet(f"{home}/night/rings").first().rings == 3 * ACCOUNTS
    ann.sql("CALL copy_result('night/rings', 0, 'night/again', '{}')")
    assert ann.read.parquet(f"{home}/night/again").first().rings == 3 * ACCOUNTS
    ann.table("edges").write.parquet(f"{home}/copy")
    assert ann.read.parquet(f"{home}/copy").count() == 2 * ACCOUNTS
    ann.sql("CALL save('night/note', 'done')")
    assert ann.sql("CALL recall('night/note')").first().text == "done"


def test_a_query_over_the_limit_is_refused_before_its_rows_move(gateway, admin, add_user):
    thrifty = gateway.connect(add_user("thrifty", ", estimated_rows => 10"))
    for run in (lambda: thrifty.sql(TRIANGLES).collect(), lambda: thrifty.sql("CALL run(:q)", {"q": TRIANGLES})):
        with pytest.raises(Exception, match="the limit of thrifty is 10"):
            run()
        assert json.loads(thrifty.sql("CALL report()").first().report)["shuffled_rows"] == 0
    admin.sql("CALL limit_user('thrifty', estimated_rows => 1000000)")
    assert thrifty.sql(TRIANGLES).first().rings == 3 * ACCOUNTS


def test_the_limit_holds_for_an_outer_join(gateway, admin, add_user):
    frugal = gateway.connect(add_user("frugal", ", estimated_rows => 10"))
    with contextlib.suppress(PySparkException):
        frugal.sql("SELECT count(b.dst) FROM edges a LEFT JOIN edges b ON b.src = a.dst").collect()
    report = json.loads(frugal.sql("CALL report()").first().report)
    assert report["shuffled_rows"] + report["other_rows"] <= 15, "The query moved over its limit"


def test_nobody_else_sees_or_stops_a_query_but_an_operator(gateway, admin, ann, add_user):
    posing = gateway.connect(add_user("eve"), f";user_id=ann;session_id={ann.session_id}")
    with ThreadPoolExecutor() as threads:
        run = threads.submit(ann.sql, "CALL run(:sql, id => 'hers')", {"sql": ENDLESS})
        await_running(ann, "hers")
        assert posing.interruptAll() == []
        assert posing.sql("CALL queries()").collect() == []
        assert posing.sql("CALL status('hers')").first().state == "unknown"
        assert not posing.sql("CALL cancel('hers')").first().cancelled
        with pytest.raises(Exception, match="FORBIDDEN"):
            posing.sql("CALL cancel('hers', owner => 'ann')")
        assert not run.done()
        assert admin.sql("CALL cancel('hers', owner => 'ann')").first().cancelled
        assert "[CANCELLED]" in str(run.exception())


def test_an_interrupt_ends_a_plain_query(ann):
    with ThreadPoolExecutor() as threads:
        run = threads.submit(lambda: ann.sql(ENDLESS).collect())
        while not ann.sql("CALL queries()").where("progress >= 0 AND phase <> 'queued'").collect():
            time.sleep(0.05)
        ann.interruptAll()
        assert "OPERATION_CANCELED" in str(run.exception())
    assert json.loads(ann.sql("CALL report()").first().report)["error"]["code"] == "CANCELLED"


@pytest.mark.parametrize("procedure", ["revoke_user", "add_user"])
def test_revoking_or_replacing_a_token_ends_its_queries_and_its_sessions(gateway, admin, add_user, procedure):
    leaver = gateway.connect(add_user("leaver"))
    with ThreadPoolExecutor() as threads:
        run = threads.submit(leaver.sql, "CALL run(:sql, id => 'last')", {"sql": ENDLESS})
        await_running(leaver, "last")
        admin.sql(f"CALL {procedure}('leaver')")
        assert "BAD_CREDENTIALS" in str(run.exception())
    with pytest.raises(Exception, match="BAD_CREDENTIALS"):
        leaver.sql("SELECT 1")


def test_a_change_of_limits_stops_no_query(gateway, admin, add_user):
    stayer = gateway.connect(add_user("stayer"))
    with ThreadPoolExecutor() as threads:
        run = threads.submit(stayer.sql, "CALL run(:sql, id => 'long')", {"sql": ENDLESS})
        await_running(stayer, "long")
        admin.sql("CALL limit_user('stayer', queries => 2)")
        wait([run], timeout=1.5)
        stayer.sql("CALL cancel('long')")
        assert "[CANCELLED]" in str(run.exception())


def test_a_session_can_be_stopped(gateway, add_user):
    session = gateway.connect(add_user("brief"))
    session.sql("CALL gateway()")
    session.client.release_session()


def test_the_garbage_collector_closes_no_session_of_these_tests(gateway, admin):
    """Closing takes the locks of the client's pool of threads, which the collecting thread may hold."""
    client = gateway.connect(ADMIN_TOKEN).client
    gc.collect()
    assert not client.is_closed


@known_issue("sql-loses-dropped-checkpoint", fails_with="No DataFrame with id")
def test_a_query_keeps_the_checkpoint_that_it_was_given(admin):
    query = admin.sql("SELECT * FROM {rows}", rows=admin.range(3).localCheckpoint())
    gc.collect()
    try:
        assert query.count() == 3
    except PySparkException as failure:
        raise AssertionError(str(failure)) from failure


def test_the_web_pages_are_for_operators(gateway, add_user):
    def status(token):
        request = urllib.request.Request(f"https://localhost:{gateway.pages_port}/environment/")
        request.add_header("Authorization", "Basic " + b64encode(f"anyone:{token}".encode()).decode())
        try:
            trust = ssl.create_default_context(cafile=gateway.folder / "cert.pem")
            return urllib.request.urlopen(request, context=trust).status
        except urllib.error.HTTPError as refusal:
            return refusal.code

    assert [status(token) for token in ("", add_user("curious"), ADMIN_TOKEN)] == [401, 401, 200]
