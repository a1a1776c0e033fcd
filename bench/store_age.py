"""What a change costs in a new store, among many tables, and after many versions.

Each store begins with three tables. The views are made one by one. The versions are written as manifests that repeat
the first one's tables. Every append is counted at the end.
"""

import argparse
import contextlib
import json
import re
import shutil
import statistics
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import analyst
import engine

FEEDS, WIDE_LOAD, WARM_UP = 4, 20, 20
STORES = ["views", "versions", "expired"]
CRC32C_POLYNOMIAL = 0x82F63B78


def add_options(command: argparse.ArgumentParser) -> None:
    command.add_argument("--views", type=int, default=4000)
    command.add_argument("--versions", type=int, default=100_000)
    command.add_argument("--appends", type=int, default=40, help="timed appends to each store (default: 40)")
    command.add_argument("--changes", type=int, default=1000, help="between the looks at the heap (default: 1000)")
    command.add_argument("--machines", type=int, help="let a local cluster take each store over, and skip the heap")
    command.add_argument("--stores", nargs="+", choices=STORES, default=STORES)
    command.add_argument("--checkout", type=Path, default=engine.ROOT, help="the build to measure")


def crc32c(data: bytes, crc: int = 0) -> int:
    crc ^= 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ CRC32C_POLYNOMIAL * (crc & 1)
    return crc ^ 0xFFFFFFFF


class Store:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.home, self.row = options, options.work / "aged", options.work / "row.csv"
        self.system = engine.Engine(["--home", self.home], options.work, root=options.checkout.resolve())
        shutil.rmtree(self.home, ignore_errors=True)
        options.work.mkdir(parents=True, exist_ok=True)
        self.row.write_text("x\n1\n")
        self.system.run("load", *(f"{table}={self.row}" for table in ("accounts", "merchants", "transfers")))

    def add_views(self) -> None:
        numbers = range(self.options.views)
        self.system.shell(f"CREATE VIEW view_{n} AS SELECT x + {n} AS x FROM accounts" for n in numbers)

    def add_versions(self) -> None:
        folder = self.home / "store/versions"
        first = json.loads((folder / "1").read_text().partition("\n")[2])
        common = json.dumps({name: first[name] for name in ("tables", "publishedMillis")})[:-1].encode()
        common_crc = crc32c(common)
        for number in range(2, self.options.versions + 1):
            own = f', "version": {number}, "load": "load-{number}", "key": "key-{number}"}}'.encode()
            header = f"hypercube manifest 1 crc32c {crc32c(own, common_crc):08x}\n"
            (folder / str(number)).write_bytes(header.encode() + common + own)
            (folder / f"{number}.published").touch()

    def add_expired_versions(self) -> None:
        self.add_versions()
        for number in range(1, self.options.versions):
            (self.home / f"store/expired/{number}").touch()
        self.system.shell(["CALL expire(keep => 1)"])

    @contextlib.contextmanager
    def shell(self) -> Iterator[Any]:
        process = self.system.open_shell()
        try:
            ask(process, "SELECT 1")
            yield process
        finally:
            process.kill()
            process.wait()

    def load(self, shell: Any, tables: list[str]) -> float:
        """Appends a row to each table, and gives the seconds that it took."""
        sources = ", ".join(f"'{table}', array('file://{self.row}')" for table in tables)
        began = time.monotonic()
        ask(shell, f"CALL load(map({sources}), append => true, key => '{uuid.uuid4()}')")
        return time.monotonic() - began

    def measure(self) -> dict[str, float]:
        files = list((self.home / "store/versions").iterdir()) + list((self.home / "store/expired").iterdir())
        figures = {"files of versions": len(files), "their MB": sum(file.stat().st_size for file in files) / 1e6}
        if self.options.machines:
            self.system.run("cluster", "up", "--machines", self.options.machines, "--cores", 2, "--memory", "1g")
        with self.shell() as shell:
            self.load(shell, ["transfers"])
        with self.shell() as shell:
            seconds = [self.load(shell, ["transfers"]) for _ in range(WARM_UP + self.options.appends)]
            require_rows(shell, "transfers", 2 + len(seconds))
            figures["a process's first append"] = seconds[0]
            figures["an append"] = statistics.median(seconds[WARM_UP:])
            wide = [f"wide_{n}" for n in range(WIDE_LOAD)]
            figures[f"a load of {WIDE_LOAD} tables"] = self.load(shell, wide)
            figures[f"beside {FEEDS} feeds"] = self.beside_feeds(lambda: self.load(shell, wide))
            require_rows(shell, wide[-1], 2)
            if not self.options.machines:
                figures["heap bytes for a change"] = self.heap_growth(shell)
        return figures

    def beside_feeds(self, work: Callable[[], float]) -> float:
        running, stop = threading.Barrier(FEEDS + 1, timeout=600), threading.Event()

        def feed(table: str) -> None:
            with self.shell() as shell:
                self.load(shell, [table])
                running.wait()
                appends = 1
                while not stop.is_set():
                    self.load(shell, [table])
                    appends += 1
                require_rows(shell, table, appends)

        with ThreadPoolExecutor(FEEDS) as pool:
            feeds = [pool.submit(feed, f"feed_{n}") for n in range(FEEDS)]
            try:
                running.wait()
                return work()
            finally:
                stop.set()
                for each in feeds:
                    each.result()

    def heap_growth(self, shell: Any) -> float:
        heaps, latest = [], ask(shell, "CALL change('TRUNCATE TABLE merchants')")[0]["version"]
        for _ in range(2):
            for _ in range(self.options.changes):
                ask(shell, f"CALL rollback({latest}, name => 'accounts')")
            jcmd = [str(engine.JAVA.with_name("jcmd")), str(shell.pid), "GC.class_histogram"]
            histogram = subprocess.run(jcmd, capture_output=True, text=True, check=True).stdout
            heaps.append(int(re.findall(r"Total\s+\d+\s+(\d+)", histogram)[-1]))
        return (heaps[1] - heaps[0]) / int(self.options.changes)

    def remove(self) -> None:
        self.system.run("cluster", "down")
        shutil.rmtree(self.home, ignore_errors=True)


def ask(shell: Any, statement: str) -> Any:
    rows = analyst.ask(shell, statement)
    if rows is None:
        sys.exit(f"The shell has ended at {statement}")
    return rows


def require_rows(shell: Any, table: str, expected: int) -> None:
    found = ask(shell, f"SELECT count(*) AS n FROM {table}")[0]["n"]
    if found != expected:
        sys.exit(f"{table} has {found} rows, and not {expected}.")


def run(options: argparse.Namespace) -> None:
    options.work = options.work.resolve()
    aging = {"views": Store.add_views, "versions": Store.add_versions, "expired": Store.add_expired_versions}
    appends = {}
    for name in ("new", *options.stores):
        store = Store(options)
        try:
            if name in aging:
                aging[name](store)
            figures = store.measure()
        finally:
            store.remove()
        print(f"{name}: " + "; ".join(f"{what} {round(value, 3):,}" for what, value in figures.items()))
        appends[name] = figures["an append"]
    ratios = [f"{name} {appends[name] / appends['new']:.2f}" for name in options.stores]
    print("An append, against a new store's: " + ", ".join(ratios))
