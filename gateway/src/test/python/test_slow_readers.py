"""Results that their clients have not read yet must not fill a gateway's heap."""

import contextlib
import itertools
import os
import time
from collections.abc import Iterator

import pytest
from pyspark.errors.exceptions.connect import SparkConnectGrpcException

from conftest import Gateway, running

HEAP_MB, RESULT_MB = 600, 100


@pytest.fixture
def small_gateway(monkeypatch):
    """It exits when its heap is full, as on a cluster."""
    monkeypatch.setitem(os.environ, "_JAVA_OPTIONS", f"-Xmx{HEAP_MB}m -XX:+ExitOnOutOfMemoryError")
    yield from running(Gateway)


@pytest.mark.timeout(300)
def test_unread_results_of_twice_the_heap_leave_the_gateway_running(small_gateway):
    def first_row(sql):
        spark = small_gateway.connect()
        spark.client.set_retry_policies([])
        with contextlib.suppress(Exception):
            unread.append(spark.sql(sql).toLocalIterator())
            return next(unread[-1])

    unread = []
    for _ in range(2 * HEAP_MB // RESULT_MB):
        first_row(f"SELECT lpad(id, 1000, 'x') FROM range(0, {RESULT_MB * 1000}, 1, 20)")
    assert first_row("SELECT 1") == (1,), "the gateway no longer answers"


@pytest.mark.timeout(300)
def test_an_unread_result_is_whole_or_refused_and_reading_it_makes_room(small_gateway: Gateway) -> None:
    def begin(rows: int) -> Iterator[int]:
        """Returns when the gateway has made or refused all of the result, of which at most one row has been read."""
        spark = small_gateway.connect()
        spark.client.set_retry_policies([])
        ended = queries_ended()
        result = spark.sql(f"SELECT lpad(id, 1000, '0') FROM range(0, {rows}, 1, 50)").toLocalIterator()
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
    held = begin(large)
    with pytest.raises(SparkConnectGrpcException, match="LIMIT_REACHED"):
        list(begin(large))
    assert list(begin(2000)) == list(range(2000))
    assert list(held) == list(range(large))
    assert list(begin(large)) == list(range(large))
