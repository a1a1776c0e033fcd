"""The nights that the benchmarks know. To add one, put its two scripts in this folder and a line in WORKLOADS."""

import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

FOLDER = Path(__file__).resolve().parent


@dataclass(frozen=True)
class Workload:
    """A night's queries and tables.

    `generator` is a Python program that takes OUT QUERIES SEED, and writes .sql files below OUT. `data_script` is the
    SQL from which DuckDB makes the tables; without one they are those of `hypercube generate`. `newest_day` is the
    table that gets the daily load and the condition for its newest rows, and only `bench/run night` needs it.
    """

    generator: str
    data_script: str | None = None
    newest_day: tuple[str, str] | None = None

    def write(self, out: Path, queries: int, seed: int) -> None:
        subprocess.run([sys.executable, FOLDER / self.generator, out, str(queries), str(seed)], check=True)


NEWEST_TRANSFERS = ("transfers", "ts >= TIMESTAMP_NTZ '2026-12-29 00:00:00'")
NEWEST_MOVEMENTS = ("movements", "loaded_on >= DATE '2026-07-01'")
NEWEST_ORDERS = ("orders", "ordered_at >= TIMESTAMP_NTZ '2025-06-29 00:00:00'")
NEWEST_TRADES = ("trades", "traded_at >= TIMESTAMP_NTZ '2026-06-29 00:00:00'")

WORKLOADS = {
    "varied": Workload("varied.py", newest_day=NEWEST_TRANSFERS),
    "mixed": Workload("mixed.py", newest_day=NEWEST_TRANSFERS),
    "layered": Workload("layered.py", "remittances.sql", NEWEST_MOVEMENTS),
    "marketplace": Workload("marketplace.py", "marketplace.sql", NEWEST_ORDERS),
    "airline": Workload("airline.py", "airline.sql"),
    "cards": Workload("cards.py", "cards.sql"),
    "batch": Workload("batch.py", newest_day=NEWEST_TRANSFERS),
    "securities": Workload("securities.py", "securities.sql", NEWEST_TRADES),
    "unseen": Workload("unseen/night.py", "unseen/tables.sql"),
}
