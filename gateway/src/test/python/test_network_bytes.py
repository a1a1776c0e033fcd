"""Holds a report's `network_bytes` against what the kernel has seen the executors send to each other."""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import Gateway, running
from test_slow_readers import SmallGateway

EXECUTORS = 4
HEADER_BYTES = 52
RING = """
    SELECT count(*) FROM edges a JOIN edges b ON b.src = a.dst JOIN edges c ON c.src = b.dst AND c.dst = a.src"""


class GridGateway(SmallGateway):
    def settings(self) -> str:
        return f"{super().settings()}\nspark.master=local-cluster[{EXECUTORS},2,2048]\n"

    def bytes_between_executors(self) -> int:
        """With the headers of TCP and IP, which the report includes too."""
        listing = subprocess.check_output(["ss", "-HOtinp", "state", "established"], text=True)
        received = {}
        for line in listing.splitlines():
            owner, counts = re.search(r"pid=(\d+)", line), dict(re.findall(r"(\w+):(\d+)", line))
            if owner and self.is_parent_of(owner[1]):
                here, there = line.split()[2:4]
                received[here, there] = int(counts.get("bytes_received", 0)) + HEADER_BYTES * int(counts["segs_in"])
        return sum(size for (here, there), size in received.items() if (there, here) in received)

    def is_parent_of(self, pid: str) -> bool:
        try:
            return f"PPid:\t{self.process.pid}\n" in Path(f"/proc/{pid}/status").read_text()
        except OSError:
            return False


@pytest.fixture
def grid(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> Iterator[Gateway]:
    if not shutil.which("ss"):
        pytest.skip("needs ss")
    (tmp_path / "jars").mkdir()
    monkeypatch.setenv("SPARK_HOME", str(tmp_path))
    monkeypatch.setenv("SPARK_SCALA_VERSION", "2.13")
    yield from running(GridGateway)


@pytest.mark.timeout(300)
def test_a_tiny_grid_sends_about_what_it_reports(grid: GridGateway) -> None:
    spark = grid.connect()
    while spark.sql("CALL gateway()").first().executors < EXECUTORS:
        time.sleep(0.1)
    spark.conf.set("spark.hypercube.reduce", "false")
    spark.conf.set("spark.hypercube.workers", "8")
    spark.sql("CREATE TEMPORARY VIEW edges AS SELECT id AS src, (id + 10) % 30 AS dst FROM range(0, 30, 1, 1)")
    before = grid.bytes_between_executors()
    # Spark draws where an executor fetches a task's code from, so several runs are added up.
    reports = [json.loads(spark.sql("CALL run(:sql)", {"sql": RING}).first().report) for _ in range(10)]
    sent = grid.bytes_between_executors() - before
    reported = sum(report["network_bytes"] for report in reports)
    assert reported > 0
    assert sent <= 1.2 * reported, f"{sent} bytes were sent, more than reported: {reported}"
