"""Results that their clients have not read yet must not fill a gateway's heap."""

import contextlib
import itertools
import json
import os
import shlex
import time
import uuid
from collections.abc import Iterator

import pytest
from pyspark.errors.exceptions.connect import SparkConnectGrpcException
from pyspark.sql.connect import proto

from conftest import Gateway, running
from known_issue import known_issue

HEAP_MB, RESULT_MB = 600, 100


class SmallGateway(Gateway):
    """As on a cluster, it exits when its heap is full, and its executor is another process, which ends with it."""

    def settings(self) -> str:
        *options, _, class_path, _, _ = json.loads(os.environ["GATEWAY_COMMAND"])[1:]
        options = [option for option in options if not option.startswith(("-Xmx", "-Dspark"))]
        return f"""{super().settings()}
            spark.master=local-cluster[1,2,2048]
            spark.executor.memory=2g
            spark.executor.extraClassPath={class_path}
            spark.executor.extraJavaOptions={shlex.join(options)}
            spark.executorEnv._JAVA_OPTIONS=-Xmx2g
            """


@pytest.fixture
def small_gateway(monkeypatch, tmp_path):
    (tmp_path / "jars").mkdir()
    monkeypatch.setenv("SPARK_HOME", str(tmp_path))
    monkeypatch.setenv("SPARK_SCALA_VERSION", "2.13")
    monkeypatch.setitem(os.environ, "_JAVA_OPTIONS", f"-Xmx{HEAP_MB}m -XX:+ExitOnOutOfMemoryError")
    yield from running(SmallGateway)


@pytest.mark.timeout(300)
@pytest.mark.parametrize("partitions", [1, 20])
def test_unread_results_of_twice_the_heap_leave_the_gateway_running(small_gateway, partitions):
    def first_row(sql):
        spark = small_gateway.connect()
        spark.client.set_retry_policies([])
        with contextlib.suppress(Exception):
            unread.append(spark.sql(sql).toLocalIterator())
            return next(unread[-1])

    unread = []
    for _ in range(2 * HEAP_MB // RESULT_MB):
        first_row(f"SELECT lpad(id, 1000, repeat('x', 1000)) FROM range(0, {RESULT_MB * 1000}, 1, {partitions})")
    assert first_row("SELECT 1") == (1,), "the gateway no longer answers"


@pytest.mark.timeout(300)
def test_an_unread_result_is_whole_or_refused_and_reading_it_makes_room(small_gateway: Gateway) -> None:
    def begin(rows: int, partitions: int = 50, reattachable: bool = True) -> Iterator[int]:
        """Returns when the gateway has made or refused all of the result, of which at most one row has been read."""
        spark = small_gateway.connect()
        spark.client.set_retry_policies([])
        if not reattachable:
            spark.client.disable_reattachable_execute()
        ended = queries_ended()
        sql = f"SELECT lpad(id, 1000, repeat('0', 1000)) FROM range(0, {rows}, 1, {partitions})"
        result = spark.sql(sql).toLocalIterator()
        ids = (int(row[0]) for row in result)
        try:
            return itertools.chain([next(ids)], ids)
        finally:
            while queries_ended() == ended:
                assert small_gateway.process.poll() is None, "the gateway has exited"
                time.sleep(0.05)

    def queries_ended() -> int:
        return sum("shuffled_rows" in record for record in small_gateway.audit())

    large = HEAP_MB * 1000 * 2 // 5
    with pytest.raises(SparkConnectGrpcException, match="LIMIT_REACHED"):
        list(begin(large, partitions=1))
    for reattachable in (True, False):
        held = begin(large, reattachable=reattachable)
        with pytest.raises(SparkConnectGrpcException, match="LIMIT_REACHED"):
            list(begin(large))
        assert list(begin(2000)) == list(range(2000))
        assert list(held) == list(range(large))
    assert list(begin(RESULT_MB * 1000, partitions=1)) == list(range(RESULT_MB * 1000))
    assert list(begin(large)) == list(range(large))


@pytest.mark.timeout(300)
def test_rows_that_were_sent_but_never_confirmed_can_be_fetched_again(small_gateway: Gateway) -> None:
    """A client asks for them after its connection has broken with 30 MB under way."""
    spark = small_gateway.connect()
    client = spark.client
    request = client._execute_plan_request_with_metadata(str(uuid.uuid4()))
    request.plan.CopyFrom(spark.range(0, 30_000, 1, 10).selectExpr("lpad(id, 1000, '0')")._plan.to_proto(client))
    request.request_options.add().reattach_options.reattachable = True
    sent = [reply.response_id for reply in client._stub.ExecutePlan(request, metadata=client._builder.metadata())]

    again = proto.ReattachExecuteRequest(
        session_id=request.session_id,
        user_context=request.user_context,
        operation_id=request.operation_id,
        last_response_id=sent[0],
    )
    replies = client._stub.ReattachExecute(again, metadata=client._builder.metadata())
    assert [reply.response_id for reply in replies] == sent[1:]


WIDE = f"SELECT id, lpad(id, 1000, repeat('0', 1000)) AS text FROM range(0, {2000 * HEAP_MB}, 1, %d)"
MANY = 1000 * HEAP_MB
ONE_LONG_CELL = "SELECT repeat('x', if(id = 0, 100000, 1)) FROM range(20000)"
GATHERINGS = {
    "show": lambda spark: spark.sql(WIDE % 30).show(MANY),
    "show of large partitions": lambda spark: spark.sql(WIDE % 4).show(MANY),
    "show of unordered rows": lambda spark: spark.sql(WIDE % 30).repartition(12).show(MANY),
    "show without a cut": lambda spark: spark.sql(WIDE % 30).show(MANY // 6, truncate=False),
    "show of all rows": lambda spark: spark.sql(WIDE % 30).show(3 * MANY),
    "show in order": lambda spark: spark.sql(WIDE % 30 + " ORDER BY text").show(MANY),
    "show of a grouping": lambda spark: spark.sql(WIDE % 30).distinct().show(MANY),
    "show of short rows": lambda spark: spark.range(10 * MANY).show(8 * MANY),
    "padding": lambda spark: spark.sql(ONE_LONG_CELL).show(20000, truncate=False),
    "take": lambda spark: spark.sql(WIDE % 30).take(MANY),
    "tail": lambda spark: spark.sql(WIDE % 30).tail(MANY),
    "procedure": lambda spark: spark.sql("CALL show(:sql, 100000)", {"sql": WIDE % 30}).collect(),
}


@pytest.mark.timeout(600)
def test_gathering_more_rows_than_the_heap_holds_is_refused(small_gateway: Gateway) -> None:
    spark = small_gateway.connect()
    spark.client.set_retry_policies([])
    for way, gather in GATHERINGS.items():
        with pytest.raises(SparkConnectGrpcException) as refusal:
            gather(spark)
        assert "LIMIT_REACHED" in str(refusal.value), way
    assert [row.id for row in spark.sql(WIDE % 30).take(50_000)] == list(range(50_000))
    assert [row.id for row in spark.range(0, 100, 1, 30).tail(41)] == list(range(59, 100))
    assert [row.id for row in spark.range(0, 100, 1, 30).offset(7).take(41)] == list(range(7, 48))
    assert [row.id for row in spark.range(0, 5, 1, 30).tail(41)] == list(range(5))
    assert spark.sql(WIDE % 30)._show_string(10_000, truncate=False).count("\n") == 10_004
    answer = spark.sql("SELECT 1").first()
    assert answer == (1,), "the gateway no longer answers"


@pytest.mark.timeout(300)
def test_a_broadcast_that_the_heap_cannot_hold_is_refused(small_gateway: Gateway) -> None:
    spark = small_gateway.connect()
    spark.client.set_retry_policies([])
    not_in = "SELECT count(*) FROM range(10) WHERE nullif(id, 3) NOT IN (SELECT nullif(1000 * id, 1) FROM range(%d))"
    hinted = f"SELECT /*+ BROADCAST(wide) */ max(text) FROM range({10**9}) LEFT JOIN ({WIDE % 30}) AS wide USING (id)"
    for sql in (not_in % (20 * MANY), hinted):
        with pytest.raises(SparkConnectGrpcException) as refusal:
            spark.sql(sql).collect()
        assert "OUT_OF_MEMORY" in str(refusal.value), sql
    assert spark.sql(not_in % (2 * MANY)).first() == (8,)


@pytest.mark.timeout(300)
@known_issue("analyst-can-crash-gateway", fails_with="the gateway gathered it all")
def test_so_is_one_whose_compressed_rows_it_cannot_hold(small_gateway: Gateway) -> None:
    spark = small_gateway.connect()
    spark.client.set_retry_policies([])
    noise = ", ".join(f"xxhash64(id, {column})" for column in range(125))
    wide = f"SELECT id, array({noise}) AS noise FROM range(0, {1500 * HEAP_MB}, 1, 30)"
    sql = f"SELECT /*+ BROADCAST(wide) */ max(noise) FROM range({10**9}) LEFT JOIN ({wide}) AS wide USING (id)"
    with pytest.raises(SparkConnectGrpcException) as refusal:
        spark.sql(sql).collect()
    assert "OUT_OF_MEMORY" in str(refusal.value), "the gateway gathered it all"


@pytest.mark.timeout(600)
@pytest.mark.parametrize("way", ["take", "tail"])
def test_taking_more_rows_than_a_task_can_hold_is_refused(small_gateway: Gateway, way: str) -> None:
    spark = small_gateway.connect()
    spark.client.set_retry_policies([])
    with pytest.raises(SparkConnectGrpcException) as refusal:
        getattr(spark.sql(WIDE % 30), way)(MANY)
    assert "LIMIT_REACHED" in str(refusal.value), "it was not refused in time"
