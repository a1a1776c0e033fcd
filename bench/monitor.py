"""Runs beside one node, and writes that machine's figures and the ends of its logs to a folder as they come.

OUT/usage.csv gets a line for each interval. Seconds and kilobytes are those of that interval, and megabytes are levels
at its end. A monitor that is started again goes on with the same file.
"""

import argparse
import itertools
import os
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import engine
from cluster_file import ClusterFile
from cpu_timeline import cpu_seconds

FILE = "usage.csv"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
ROLES = ("executor", "gateway", "namenode", "datanode")
COUNTERS = ("busy_s", "stolen_s", *(f"{role}_s" for role in ROLES), "sent_kb", "received_kb", "read_kb", "written_kb")
LEVELS = ("executors", "memory_available_mb", "data_free_mb", "scratch_free_mb")


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the cluster's file")
    parser.add_argument("--name", required=True, help="this machine's name in that file")
    parser.add_argument("--out", type=Path, required=True, help="a folder for this machine alone")
    parser.add_argument("--interval", type=float, default=2, metavar="SECONDS", help="between lines (default: 2)")
    parser.add_argument("--log-bytes", type=int, default=128_000, help="to keep of all logs together (default: 128000)")
    parser.add_argument("--interface", help="count only this network interface (default: all but loopback)")


def run(options: argparse.Namespace) -> None:
    cluster = ClusterFile(options.config)
    data, scratch = cluster.data_folder(options.name), cluster.scratch_folder(options.name)
    for folder in (options.out, data, scratch):
        folder.mkdir(parents=True, exist_ok=True)
    processes, logs = Processes(data), LogEnds(data, scratch, options.out, options.log_bytes)
    with open(options.out / FILE, "a", buffering=1) as out:
        if not out.tell():
            print("time", "seconds", "cores", *COUNTERS, *LEVELS, sep=",", file=out)
        else:
            print(file=out)  # A loss of power may have cut the last line short.
        for (start, before), (end, after) in itertools.pairwise(readings(processes, options)):
            figures = (end - start, engine.cores(), *(after[name] - before[name] for name in COUNTERS))
            free_mb = (shutil.disk_usage(folder).free >> 20 for folder in (data, scratch))
            levels = (processes.count("executor"), available_memory_mb(), *free_mb)
            print(f"{end:.1f}", *(f"{round(figure, 2):.10g}" for figure in figures), *levels, sep=",", file=out)
            logs.copy()


def readings(processes: "Processes", options: argparse.Namespace) -> Iterator[tuple[float, dict[str, float]]]:
    while True:
        yield time.time(), machine_cpu() | processes.cpu() | network(options.interface) | disks()
        time.sleep(options.interval)


def machine_cpu() -> dict[str, float]:
    user, nice, system, _, _, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"busy_s": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND, "stolen_s": stolen / TICKS_PER_SECOND}


def network(only: str | None) -> dict[str, float]:
    lines = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counted = [fields for fields in lines if (fields[0] == only if only else fields[0] != "lo")]
    return {"received_kb": sum(int(f[1]) for f in counted) // 1000, "sent_kb": sum(int(f[9]) for f in counted) // 1000}


def disks() -> dict[str, float]:
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {"read_kb": int(counters["pgpgin"]), "written_kb": int(counters["pgpgout"])}


def available_memory_mb() -> int:
    return int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) >> 10


class Processes:
    """The node's processes, known by the marks that it leaves in their environments."""

    def __init__(self, data: Path) -> None:
        self.mark = f"HYPERCUBE_MACHINE={data}".encode()
        self.running: dict[str, str] = {}
        self.used: dict[str, dict[str, float]] = {role: {} for role in ROLES}

    def cpu(self) -> dict[str, float]:
        """Each role's CPU time so far, with that of its processes that have ended."""
        self.running = {}
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if role := self._role(process):
                    self.used[role][process.name] = cpu_seconds(process)
                    self.running[process.name] = role
            except OSError:
                continue  # It has just ended, or is another user's.
        return {f"{role}_s": sum(used.values()) for role, used in self.used.items()}

    def count(self, role: str) -> int:
        return list(self.running.values()).count(role)

    def _role(self, process: Path) -> str | None:
        variables = (process / "environ").read_bytes().split(b"\0")
        if self.mark not in variables:
            return None
        if b"CoarseGrainedExecutorBackend" in (process / "cmdline").read_bytes():
            return "executor"
        return next((role for role in ROLES if f"HYPERCUBE_ROLE={role}".encode() in variables), None)


class LogEnds:
    """Keeps a copy of the last bytes of each daemon's and executor's log, so that a folder stays small to collect."""

    def __init__(self, data: Path, scratch: Path, out: Path, most_bytes: int) -> None:
        self.data, self.scratch, self.out, self.most_bytes = data, scratch, out, most_bytes
        self.copied: dict[Path, tuple[int, int]] = {}

    def copy(self) -> None:
        logs = {log: log.name for log in self.data.glob("logs/*")}
        for log in self.scratch.glob("worker/app-*/*/std*"):
            logs[log] = f"executor-{'-'.join(log.parts[-3:])}.log"
        share = self.most_bytes // max(len(logs.keys() | self.copied.keys()), 1)
        for log, name in logs.items():
            try:
                size = log.stat().st_size
                if size and (size, share) != self.copied.get(log):
                    with log.open("rb") as source:
                        source.seek(max(0, size - share))
                        (self.out / name).write_bytes(source.read(share))
                    self.copied[log] = size, share
            except FileNotFoundError:
                continue  # It was rolled over, or cleared away with its executor.
