"""Results that their clients have not read yet must not fill a gateway's heap."""

import contextlib
import os

import pytest

from conftest import Gateway, running
from known_issue import known_issue

HEAP_MB, RESULT_MB = 600, 100


@pytest.fixture
def small_gateway(monkeypatch):
    """It exits when its heap is full, as on a cluster."""
    monkeypatch.setitem(os.environ, "_JAVA_OPTIONS", f"-Xmx{HEAP_MB}m -XX:+ExitOnOutOfMemoryError")
    yield from running(Gateway)


@pytest.mark.timeout(300)
@known_issue("slow-readers-crash-gateway", fails_with="the gateway no longer answers")
def test_unread_results_of_twice_the_heap_leave_the_gateway_running(small_gateway):
    def first_row(sql):
        spark = small_gateway.connect()
        spark.client.set_retry_policies([])
        with contextlib.suppress(Exception):
            unread.append(spark.sql(sql).toLocalIterator())
            return next(unread[-1])

    unread = []
    for _ in range(2 * HEAP_MB // RESULT_MB):
        first_row(f"SELECT lpad(id, 1000, 'x') FROM range(0, {RESULT_MB * 1000}, 1, 1)")
    assert first_row("SELECT 1") == (1,), "the gateway no longer answers"
