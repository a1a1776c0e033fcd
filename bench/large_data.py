"""The tables of a large run, which the cluster generates and loads by itself."""

import sys
import time

import webhdfs
from large_cluster import LargeCluster
from large_record import LargeRecord
from workloads import NEWEST_TRANSFERS


class LargeData:
    """Each step leaves alone what exists, and deletes what it has read, so the disks never hold the tables thrice.

    The key of the cluster's latest load tells a later command which tables it holds, and for how many days.
    """

    def __init__(self, cluster: LargeCluster, record: LargeRecord) -> None:
        self.cluster, self.system, self.record = cluster, cluster.system, record
        self.transfers, self.seed = record.facts["transfers"], record.facts["seed"]
        self.label = f"{self.transfers}-{self.seed}"
        self.url = f"{webhdfs.ROOT}/bench/data-{self.label}"

    def require_loaded(self) -> None:
        if not self._is_loaded():
            sys.exit(f"The cluster does not hold the tables {self.label}. Take the steps generate, split and load.")

    def generate(self) -> None:
        files = self.cluster.files
        if not self._is_loaded() and not files.exists(f"{self.url}/accounts"):
            files.delete(self.url)  # Day 90 is left there if these tables were loaded once, and then replaced.
            self.system.run("generate", "--transfers", self.transfers, "--seed", self.seed, "--out", self.url)
            self.record.add(generated_bytes=files.size_bytes(self.url))

    def split_off_last_day(self) -> None:
        if self._is_loaded():
            return
        (_, today), generated = NEWEST_TRANSFERS, f"{self.url}/transfers"
        parts = {f"{self.url}/earlier": f"NOT {today}", f"{self.url}/today": today, f"{self.url}/nothing": "false"}
        queries = [
            self.system.start("query", f"SELECT * FROM parquet.`{generated}` WHERE {rows}", "--out", part)
            for part, rows in parts.items()
            if not self.cluster.files.exists(part)
        ]
        try:
            for query in queries:
                self.system.finish(query)
        finally:
            for query in queries:
                query.kill()
        self.cluster.files.delete(generated)

    def load(self) -> None:
        sources = {"transfers": "earlier", "accounts": "accounts", "devices": "devices"}
        if not self._is_loaded():
            self._load(89, *(f"{table}={self.url}/{source}" for table, source in sources.items()))
        for source in sources.values():
            self.cluster.files.delete(f"{self.url}/{source}")
        self.record.keep("loading-nodes", sorted(self.cluster.nodes))
        self.record.add(store_bytes=self.cluster.files.size_bytes(f"{webhdfs.ROOT}/hypercube"))

    def append_last_day(self) -> int:
        """Gives the new version. It gains no rows if the cluster has day 90 already."""
        is_missing = self.cluster.latest_load_key.endswith(" 89 days")
        self.record.add(day_appended=is_missing)
        return self._load(90, "--append", f"transfers={self.url}/{'today' if is_missing else 'nothing'}")

    def _is_loaded(self) -> bool:
        return self.cluster.latest_load_key.startswith(f"{self.label} ")

    def _load(self, days: int, *words: str) -> int:
        key = f"{self.label} {time.time_ns()} {days} days"
        version = int(self.system.run("load", "--key", key, *words)["version"])
        self.cluster.latest_load_key = key
        return version
