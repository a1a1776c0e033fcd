"""The tables of a large run, which the cluster generates and loads by itself."""

import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import cluster_files
from large_cluster import LargeCluster
from large_record import LargeRecord
from large_tables import LargeTables, write_to

MOST_ROWS_PER_FILE = 4_000_000
SHELLS = 5
# A transfer takes 18 bytes with these options, and 29 with Spark's defaults, which the timed append reads.
COMPACT = "OPTIONS (compression 'zstd', 'parquet.writer.version' 'v2')"
WITHOUT_LAST_DAY, WITH_LAST_DAY = "without the last day", "with the last day"


class LargeData:
    """Each step leaves alone what exists, and deletes what it has read, so the disks never hold the tables thrice.

    The key of the cluster's latest load tells a later command which tables it holds, and whether with the last day.
    """

    def __init__(self, cluster: LargeCluster, record: LargeRecord) -> None:
        self.cluster, self.system, self.record = cluster, cluster.system, record
        self.rows = record.facts["transfers"]
        self.tables = LargeTables(record.facts["workload"], self.rows, record.facts["seed"], record.folder)
        self.label = self.tables.label
        self.url = f"{cluster_files.ROOT}/bench/data-{self.label}"

    def require_loaded(self) -> None:
        if not self._is_loaded():
            sys.exit(f"The cluster does not hold the tables {self.label}. Take the steps generate and load.")

    def generate(self) -> None:
        """Writes the generator's views itself, since the command `generate` cannot keep the last day apart."""
        if self._is_loaded():
            return
        main, today = self.tables.main, self.tables.newest
        parts = {table: f"{COMPACT} SELECT * FROM {table}" for table in self.tables.names}
        parts[main] += f" WHERE NOT {today} AND NOT {self.tables.oldest}"
        parts["oldest"] = f"SELECT * FROM {main} WHERE {self.tables.oldest}"
        parts |= {"today": f"SELECT * FROM {main} WHERE {today}", "nothing": f"SELECT * FROM {main} WHERE false"}
        files = self.cluster.cores * math.ceil(self.rows / MOST_ROWS_PER_FILE / self.cluster.cores)
        finished = self.cluster.files.finished_folders(self.url)
        writes = [write_to(f"{self.url}/{part}", rows) for part, rows in parts.items() if part not in finished]
        scripts = [
            [*self.tables.statements(files), *writes[first::SHELLS]] for first in range(min(SHELLS, len(writes)))
        ]
        with ThreadPoolExecutor(SHELLS) as shells:
            list(shells.map(self.system.shell, scripts))
        self.record.add(generated_bytes=self.cluster.files.size_bytes(self.url))

    def load(self, copy_tables: bool) -> None:
        """The oldest day gets files of its own, as in a history that was loaded by day."""
        sources = {table: f"{self.url}/{table}" for table in self.tables.names}
        main = self.tables.main
        if not self._is_loaded():
            with ThreadPoolExecutor() as beside:
                copying = beside.submit(self._copy, sources) if copy_tables else None
                first = sources | {main: f"{self.url}/oldest"}
                self.system.run("load", *(f"{table}={source}" for table, source in first.items()))
                self._load(WITHOUT_LAST_DAY, "--append", f"{main}={sources[main]}")
                if copying:
                    copying.result()
        self.cluster.files.delete(*(source for table, source in sources.items() if table != self.tables.replaced))
        self.record.keep("loading-nodes", sorted(self.cluster.nodes))
        self.record.add(store_bytes=self.cluster.files.size_bytes(f"{cluster_files.ROOT}/hypercube"))

    def append_last_day(self) -> int:
        """Gives the new version. It gains no rows if the cluster has the last day already."""
        is_missing = self.cluster.latest_load_key.endswith(WITHOUT_LAST_DAY)
        self.record.add(day_appended=is_missing)
        source = f"{self.url}/{'today' if is_missing else 'nothing'}"
        return self._load(WITH_LAST_DAY, "--append", f"{self.tables.main}={source}")

    def turn_the_day(self) -> int:
        """Deletes the oldest day, appends a day and replaces a dimension. Gives the new version.

        The appended day has the deleted one's rows, so the night must give the answers of the night before.
        """
        if not self.cluster.latest_load_key.endswith(WITH_LAST_DAY):
            sys.exit("The next day's night needs a first night before it.")
        main, replaced = self.tables.main, self.tables.replaced
        self.record.add(day_appended=True)
        self.system.shell([f"DELETE FROM {main} WHERE {self.tables.oldest}"])
        self.system.run("load", f"{replaced}={self.url}/{replaced}")
        return self._load(WITH_LAST_DAY, "--append", f"{main}={self.url}/oldest")

    def _copy(self, sources: dict[str, str]) -> None:
        """Puts the generated files where `conclude` would otherwise generate them again."""
        facts = self.record.facts
        tables = LargeTables(facts["workload"], self.rows, facts["seed"], self.record.folder.parent)
        with tables.new_local() as folder:
            self.cluster.files.fetch([*sources.values(), f"{self.url}/today", f"{self.url}/oldest"], folder)
            for file in [*folder.glob("today/*.parquet"), *folder.glob("oldest/*.parquet")]:
                file.rename(folder / tables.main / file.name)

    def _is_loaded(self) -> bool:
        return self.cluster.latest_load_key.startswith(f"{self.label} ")

    def _load(self, days: str, *words: str) -> int:
        key = f"{self.label} {time.time_ns()} {days}"
        version = int(self.system.run("load", "--key", key, *words)["version"])
        self.cluster.latest_load_key = key
        return version
