"""Runs beside one node, and writes that machine's figures and the ends of its logs to a folder as they come.

OUT/usage.csv gets a line for each interval. Seconds and kilobytes are those of that interval, and megabytes are levels
at its end. A monitor that is started again goes on with the same file.
"""

import collections
import itertools
import os
import re
import shutil
import time
from pathlib import Path

from cluster_file import ClusterFile

FILE = "usage.csv"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
ROLES = ("executor", "gateway", "namenode", "datanode")
COUNTERS = ("busy_s", "stolen_s", *(f"{role}_s" for role in ROLES), "sent_kb", "received_kb", "read_kb", "written_kb")
LEVELS = ("executors", "memory_available_mb", "data_free_mb", "scratch_free_mb")


def add_options(parser):
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the cluster's file")
    parser.add_argument("--name", required=True, help="this machine's name in that file")
    parser.add_argument("--out", type=Path, required=True, help="a folder for this machine alone")
    parser.add_argument("--interval", type=float, default=2, metavar="SECONDS", help="between lines (default: 2)")
    parser.add_argument("--log-bytes", type=int, default=32_000, help="how much of each log to keep (default: 32000)")
    parser.add_argument("--interface", help="count only this network interface (default: all but loopback)")


def run(options):
    cluster = ClusterFile(options.config)
    data, scratch = cluster.data_folder(options.name), cluster.scratch_folder(options.name)
    for folder in (options.out, data, scratch):
        folder.mkdir(parents=True, exist_ok=True)
    processes, logs = Processes(data), LogEnds(data, scratch, options.out, options.log_bytes)
    with open(options.out / FILE, "a", buffering=1) as out:
        if not out.tell():
            print("time", "seconds", "cores", *COUNTERS, *LEVELS, sep=",", file=out)
        for (start, before), (end, after) in itertools.pairwise(readings(processes, options)):
            figures = (end - start, os.cpu_count(), *(after[name] - before[name] for name in COUNTERS))
            free_mb = (shutil.disk_usage(folder).free >> 20 for folder in (data, scratch))
            levels = (processes.count("executor"), available_memory_mb(), *free_mb)
            print(f"{end:.1f}", *(f"{round(figure, 2):.10g}" for figure in figures), *levels, sep=",", file=out)
            logs.copy()


def readings(processes, options):
    while True:
        yield time.time(), machine_cpu() | processes.cpu() | network(options.interface) | disks()
        time.sleep(options.interval)


def machine_cpu():
    user, nice, system, _, _, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {"busy_s": (user + nice + system + irq + soft_irq) / TICKS_PER_SECOND, "stolen_s": stolen / TICKS_PER_SECOND}


def network(only):
    lines = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counted = [fields for fields in lines if (fields[0] == only if only else fields[0] != "lo")]
    return {"received_kb": sum(int(f[1]) for f in counted) // 1000, "sent_kb": sum(int(f[9]) for f in counted) // 1000}


def disks():
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return {"read_kb": int(counters["pgpgin"]), "written_kb": int(counters["pgpgout"])}


def available_memory_mb():
    return int(re.search(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())[1]) >> 10


class Processes:
    """The node's processes, known by the marks that it leaves in their environments."""

    def __init__(self, data):
        self.mark = f"HYPERCUBE_MACHINE={data}".encode()
        self.running, self.ticks = {}, {}

    def cpu(self):
        """Each role's CPU time so far, with that of its processes that have ended."""
        self.running = {}
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if role := self._role(process):
                    fields = (process / "stat").read_text().rpartition(")")[2].split()
                    self.ticks[role, process.name, fields[19]] = int(fields[11]) + int(fields[12])
                    self.running[process.name] = role
            except OSError:
                continue  # It has just ended, or is another user's.
        seconds = collections.Counter()
        for (role, _, _), ticks in self.ticks.items():
            seconds[role] += ticks / TICKS_PER_SECOND
        return {f"{role}_s": seconds[role] for role in ROLES}

    def count(self, role):
        return list(self.running.values()).count(role)

    def _role(self, process):
        variables = (process / "environ").read_bytes().split(b"\0")
        if self.mark not in variables:
            return None
        if b"CoarseGrainedExecutorBackend" in (process / "cmdline").read_bytes():
            return "executor"
        return next((role for role in ROLES if f"HYPERCUBE_ROLE={role}".encode() in variables), None)


class LogEnds:
    """Keeps a copy of the last bytes of each daemon's and executor's log, so that a folder stays small to collect."""

    def __init__(self, data, scratch, out, most_bytes):
        self.data, self.scratch, self.out, self.most_bytes = data, scratch, out, most_bytes
        self.copied_sizes = {}

    def copy(self):
        logs = {log: log.name for log in self.data.glob("logs/*")}
        for log in self.scratch.glob("worker/app-*/*/std*"):
            logs[log] = f"executor-{'-'.join(log.parts[-3:])}.log"
        for log, name in logs.items():
            try:
                size = log.stat().st_size
                if size != self.copied_sizes.get(log, 0):
                    with log.open("rb") as source:
                        source.seek(max(0, size - self.most_bytes))
                        (self.out / name).write_bytes(source.read(self.most_bytes))
                    self.copied_sizes[log] = size
            except FileNotFoundError:
                continue  # It was rolled over, or cleared away with its executor.
