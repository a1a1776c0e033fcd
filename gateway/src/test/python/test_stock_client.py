"""Faults of PySpark itself, which no gateway can mend."""

import subprocess
import sys

from pyspark.sql.connect.client import DefaultChannelBuilder

from conftest import free_port
from known_issue import known_issue

DROP_TWO_SESSIONS = """
import os, sys, threading, time
from pyspark.sql.connect.client.reattach import ExecutePlanResponseReattachableIterator as Responses
from pyspark.sql.connect.session import SparkSession

def collect_in_the_pool():
    while Responses._release_thread_pool_instance is not None:
        time.sleep(0.01)
    second.__del__()

first, second = SparkSession(sys.argv[1]), SparkSession(sys.argv[1])
Responses._get_or_create_release_thread_pool().submit(collect_in_the_pool)
collector = threading.Thread(target=first.__del__)
collector.start()
collector.join(5)
print("deadlock" if collector.is_alive() else "closed", flush=True)
os._exit(0)
"""


@known_issue("stock-client-waits-for-ever", fails_with="sends no pings")
def test_a_client_asks_whether_a_silent_gateway_is_still_there() -> None:
    """strays.py shows that a client without pings has no other timer."""
    options = dict(DefaultChannelBuilder("sc://127.0.0.1")._channel_options)
    assert "grpc.keepalive_time_ms" in options, "It sends no pings"


@known_issue("dropped-session-deadlocks-client", fails_with="deadlock")
def test_sessions_may_be_collected_by_any_thread() -> None:
    """Neither session sends a request."""
    command = [sys.executable, "-c", DROP_TWO_SESSIONS, f"sc://127.0.0.1:{free_port()}"]
    outcome = subprocess.check_output(command, text=True).strip()
    assert outcome == "closed", outcome
