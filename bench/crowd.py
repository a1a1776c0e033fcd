"""A varied night by itself, beside five runaways, and beside analysts who ask the watchlist query.

The analysts ask three queries a second together, as 60 do who each ask every 20 s. Every night must give as many rows
for each query as the first. Their values are not checked here: `night` does that.
"""

import argparse
import json
import math
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import analyst
import engine
import night_folder
import tables
import varied
from record import Record

RUNAWAY = (
    "SELECT sum(hash(a.ts, b.ts, c.ts, {})) FROM transfers a "
    "JOIN transfers b ON a.dst = b.dst JOIN transfers c ON c.dst = b.dst"
)
RUNAWAYS = 5
SHELLS = 15
SECONDS_BETWEEN_QUESTIONS = 5
COMPANY = ["nobody", "runaways", "analysts"]

Night = dict[str, Any]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--queries", type=int, default=2000, help="five for each analyst (default: 2000)")
    parser.add_argument("--beside", nargs="+", choices=COMPANY, default=COMPANY)
    parser.add_argument("--limit", type=int, default=900, metavar="SECONDS", help="give a night up after this long")


def measure(options: argparse.Namespace, record: Record) -> None:
    batch = record.folder / "batch"
    night_folder.write(batch, varied.draw(options.queries, options.seed))
    with engine.opened(options) as system:
        crowd = Crowd(system, system.load(tables.of(options)), batch, options.limit)
        first = crowd.night("cold")
        record.figure(f"cold: {describe(first)}")
        for number in range(options.runs):
            for company in options.beside:
                night = crowd.night_beside(company, f"{company}-{number}")
                if any(rows != row_counts(first)[name] for name, rows in row_counts(night).items()):
                    sys.exit(f"Beside {company}, a query has another number of rows.")
                record.figure(f"beside {company}: {describe(night)}")


class Crowd:
    def __init__(self, system: engine.Engine, version: int, batch: Path, limit: int) -> None:
        self.system, self.version, self.batch, self.limit = system, version, batch, limit
        self.size = len(night_folder.read(batch))

    def night_beside(self, company: str, name: str) -> Night:
        if company == "runaways":
            return self.beside_runaways(name)
        return self.beside_analysts(name) if company == "analysts" else self.night(name)

    def night(self, name: str, batch: Path | None = None) -> Night:
        """The night.json at the time when all but the runaways have ended."""
        out = self.batch.parent / name
        process = self.system.start("night", batch or self.batch, "--out", out)
        threading.Thread(target=process.communicate, daemon=True).start()
        give_up = time.monotonic() + self.limit
        while process.poll() is None and time.monotonic() < give_up:
            time.sleep(1)
            if batch and (out / "night.json").exists() and len(row_counts(summary(out))) == self.size:
                break
        night = summary(out)
        process.terminate()
        process.wait()
        return night

    def beside_runaways(self, name: str) -> Night:
        batch = shutil.copytree(self.batch, self.batch.with_name(f"batch-{name}"))
        for number in range(RUNAWAYS):
            (batch / f"analyst-{number:03}" / "runaway.sql").write_text(RUNAWAY.format(number))
        return self.night(name, batch)

    def beside_analysts(self, name: str) -> Night:
        people = [analyst.Analyst(self.system, self.version) for _ in range(SHELLS)]
        ended = threading.Event()

        def ask_until_ended(person: analyst.Analyst) -> list[float]:
            waits = [random.random() * SECONDS_BETWEEN_QUESTIONS]
            while not ended.wait(max(0, SECONDS_BETWEEN_QUESTIONS - waits[-1])):
                waits.append(person.ask())
            return waits[1:]

        with ThreadPoolExecutor(SHELLS) as threads:
            try:
                list(threads.map(lambda person: [person.ask() for _ in range(5)], people))
                alone = [person.ask() for person in people]
                asking = [threads.submit(ask_until_ended, person) for person in people]
                night = self.night(name)
            finally:
                ended.set()
        for person in people:
            person.leave()
        return night | {"alone": alone, "beside": [wait for own in asking for wait in own.result()]}


def summary(out: Path) -> Night:
    night: Night = json.loads((out / "night.json").read_text())
    return night


def row_counts(night: Night) -> dict[str, int]:
    return {query["name"]: query["result_rows"] for query in night["queries"] if query["status"] == "complete"}


def quantile(values: list[float], part: float) -> float:
    return sorted(values)[math.ceil(part * len(values)) - 1]


def describe(night: Night) -> str:
    ends = [query["completion_seconds"] for query in night["queries"] if query["status"] == "complete"] or [math.nan]
    text = (
        f"{night['complete']} complete, the last after {max(ends):.1f} s and half after {quantile(ends, 0.5):.1f} s; "
        f"{night['executor_cpu_seconds']:.0f} CPU-s, {night['busy_fraction'] or 0:.0%} busy"
    )
    if "beside" in night:
        alone, beside = night["alone"], night["beside"]
        text += (
            f"; the watchlist {quantile(alone, 0.5):.2f} s alone, and of {len(beside)} beside the night "
            f"{quantile(beside, 0.5):.2f} s at the median and {quantile(beside, 0.99):.2f} s at the 99th percentile"
        )
    return text
