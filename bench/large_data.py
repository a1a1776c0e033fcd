"""The tables of a large run, which the cluster generates and loads by itself."""

import math
import string
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import engine
import webhdfs
from large_cluster import LargeCluster
from large_record import LargeRecord
from workloads import NEWEST_TRANSFERS

GENERATOR = engine.ROOT / "store/src/main/resources/hypercube/store/tidemark.sql"
MOST_ROWS_PER_FILE = 4_000_000
# A transfer takes 18 bytes with these options, and 29 with Spark's defaults, which the timed append reads.
COMPACT = "OPTIONS (compression 'zstd', 'parquet.writer.version' 'v2')"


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
            sys.exit(f"The cluster does not hold the tables {self.label}. Take the steps generate and load.")

    def generate(self) -> None:
        """Writes the generator's views itself, since the command `generate` cannot keep day 90 apart."""
        if self._is_loaded():
            return
        _, today = NEWEST_TRANSFERS
        parts = {
            "accounts": f"{COMPACT} SELECT * FROM accounts",
            "devices": f"{COMPACT} SELECT * FROM devices",
            "earlier": f"{COMPACT} SELECT * FROM transfers WHERE NOT {today}",
            "today": f"SELECT * FROM transfers WHERE {today}",
            "nothing": "SELECT * FROM transfers WHERE false",
        }
        files = self.cluster.cores * math.ceil(self.transfers / MOST_ROWS_PER_FILE / self.cluster.cores)
        views = string.Template(GENERATOR.read_text()).substitute(rows=self.transfers, seed=self.seed)
        writes = [
            f"INSERT OVERWRITE DIRECTORY '{self.url}/{part}' USING parquet {rows}"
            for part, rows in parts.items()
            if not self.cluster.files.exists(f"{self.url}/{part}/_SUCCESS")
        ]
        settings = ["SET TIME ZONE 'UTC'", f"SET spark.sql.leafNodeDefaultParallelism = {files}"]
        with ThreadPoolExecutor(len(parts)) as shells:
            list(shells.map(self.system.shell, ([*settings, views.removesuffix(";\n"), write] for write in writes)))
        self.record.add(generated_bytes=self.cluster.files.size_bytes(self.url))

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
