"""The nights that a large run knows, and the Spark SQL from which a cluster makes their tables."""

import contextlib
import shutil
import string
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import engine
from workloads import FOLDER, WORKLOADS

SECURITIES_TABLES = (
    "trades deliveries calls firms investors portfolios instruments closing_prices announcements insiders referrals"
)
FOR_A_MILLION_TRADES = {
    "delivery": 300_000,
    "call": 200_000,
    "portfolio": 40_000,
    "investor": 25_000,
    "referral": 3_000,
    "adviser": 2_000,
    "announcement": 2_000,
    "insider": 1_500,
    "instrument": 1_000,
}


@dataclass(frozen=True)
class LargeWorkload:
    """`script` defines a view for each table. `last_step` follows the night and its sample.

    `oldest_day` is the condition for the main table's rows that the next day deletes, and it replaces `replaced`.
    """

    script: Path
    tables: tuple[str, ...]
    last_step: str
    oldest_day: str
    replaced: str


TIDEMARK = LargeWorkload(
    engine.ROOT / "store/src/main/resources/hypercube/store/tidemark.sql",
    ("transfers", "accounts", "devices"),
    "triangle",
    "ts < TIMESTAMP_NTZ '2026-10-02 00:00:00'",
    "accounts",
)
LARGE_WORKLOADS = {
    "varied": TIDEMARK,
    "mixed": TIDEMARK,
    "securities": LargeWorkload(
        FOLDER / "securities-cluster.sql",
        tuple(SECURITIES_TABLES.split()),
        "recheck",
        "traded_at < TIMESTAMP_NTZ '2026-01-02 00:00:00'",
        "portfolios",
    ),
}


class LargeTables:
    """One workload's tables at one size. They have the same rows on any cluster and in the embedded engine."""

    def __init__(self, workload: str, rows: int, seed: int, work: Path) -> None:
        newest_day = WORKLOADS[workload].newest_day
        assert newest_day
        self.main, self.newest = newest_day
        self.names, self.work = LARGE_WORKLOADS[workload].tables, work
        self.oldest, self.replaced = LARGE_WORKLOADS[workload].oldest_day, LARGE_WORKLOADS[workload].replaced
        self.label = f"large-{workload}-{rows}-{seed}"
        self.folder = work / f"data-{self.label}"
        script = string.Template(LARGE_WORKLOADS[workload].script.read_text())
        counts = {f"{name}_count": max(64, rows * count // 10**6) for name, count in FOR_A_MILLION_TRADES.items()}
        self.views = script.substitute(counts, rows=rows, seed=seed)

    def statements(self, files: int) -> list[str]:
        """Gives a session the views, each in so many partitions."""
        settings = ["SET TIME ZONE 'UTC'", f"SET spark.sql.leafNodeDefaultParallelism = {files}"]
        return [*settings, self.views.removesuffix(";\n")]

    def local(self) -> Path:
        """The folder on this machine that holds a folder of Parquet files for each table, for DuckDB to read."""
        if not self.folder.exists():
            with self.new_local() as unfinished:
                url = unfinished.resolve().as_uri()
                writes = [write_to(f"{url}/{name}", f"SELECT * FROM {name}") for name in self.names]
                generator = engine.Engine(["--home", self.work / "generator"], self.work)
                generator.shell([*self.statements(engine.cores()), *writes])
        return self.folder

    @contextlib.contextmanager
    def new_local(self) -> Iterator[Path]:
        """Gives a path that does not exist yet, and makes it the local folder once it has been filled."""
        unfinished = self.work / f"unfinished-{self.label}"
        for folder in (unfinished, self.folder):
            shutil.rmtree(folder, ignore_errors=True)
        yield unfinished
        unfinished.rename(self.folder)


def write_to(url: str, rows: str) -> str:
    return f"INSERT OVERWRITE DIRECTORY '{url}' USING parquet {rows}"
