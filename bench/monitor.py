"""Runs beside one node, and writes that machine's figures and the ends of its logs to a folder as they come.

OUT/usage.csv gets a line for each interval. Seconds and kilobytes are those of that interval, and megabytes are levels
at its end. A monitor that is started again goes on with the same file. `collector_s` and `compiler_s` are parts of
`executor_s` and `gateway_s`. `runnable` is the run queue's mean length: the threads that had a core or waited for one.
"""

import argparse
import contextlib
import fcntl
import gzip
import ipaddress
import itertools
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import engine
from cluster_file import ClusterFile
from cpu_timeline import ProcessMeter, cpu_seconds

FILE = "usage.csv"
ADDRESS, NETMASK = 0x8915, 0x891B  # Linux's SIOCGIFADDR and SIOCGIFNETMASK.
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
ROLES = ("executor", "gateway", "namenode", "datanode")
ENGINE_ROLES = ("executor", "gateway")
JVM_THREADS = {"collector_s": "collector", "compiler_s": "JIT compiler"}
COUNTERS = (
    *("busy_s", "stolen_s", "disk_wait_s"),
    *(f"{role}_s" for role in ROLES),
    *JVM_THREADS,
    *("sent_kb", "received_kb", "read_kb", "written_kb"),
)
LEVELS = ("executors", "runnable", "memory_available_mb", "data_free_mb", "scratch_free_mb")
LOOKS_AT_RUN_QUEUE = 10


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the cluster's file")
    parser.add_argument("--name", required=True, help="this machine's name in that file")
    parser.add_argument("--out", type=Path, required=True, help="a folder for this machine alone")
    parser.add_argument("--interval", type=float, default=2, metavar="SECONDS", help="between lines (default: 2)")
    parser.add_argument("--log-bytes", type=int, default=128_000, help="to keep of all logs together (default: 128000)")
    parser.add_argument("--address", help="whose network interface is counted (default: the machine's name)")
    parser.add_argument("--stacks", type=float, metavar="SECONDS", help="save the engine's stacks this often")


def run(options: argparse.Namespace) -> None:
    cluster = ClusterFile(options.config)
    data, scratch = cluster.data_folder(options.name), cluster.scratch_folder(options.name)
    for folder in (options.out, data, scratch):
        folder.mkdir(parents=True, exist_ok=True)
    processes, logs = Processes(data), LogEnds(data, scratch, options.out, options.log_bytes)
    if options.stacks:
        threading.Thread(target=keep_saving_stacks, args=(processes, options), daemon=True).start()
    with open(options.out / FILE, "a", buffering=1) as out:
        if not out.tell():
            print("time", "seconds", "cores", *COUNTERS, *LEVELS, sep=",", file=out)
        else:
            print(file=out)  # A loss of power may have cut the last line short.
        for (start, before), (end, after) in itertools.pairwise(readings(processes, options)):
            figures = (end - start, engine.cores(), *(after[name] - before[name] for name in COUNTERS))
            free_mb = (shutil.disk_usage(folder).free >> 20 for folder in (data, scratch))
            levels = (processes.count("executor"), after["runnable"], available_memory_mb(), *free_mb)
            print(f"{end:.1f}", *(f"{round(figure, 2):.10g}" for figure in figures), *levels, sep=",", file=out)
            logs.copy()


def readings(processes: "Processes", options: argparse.Namespace) -> Iterator[tuple[float, dict[str, float]]]:
    interface = interface_of(socket.gethostbyname(options.address or options.name))
    runnable = 0.0
    while True:
        yield time.time(), machine_cpu() | processes.cpu() | network(interface) | disks() | {"runnable": runnable}
        runnable = watch_run_queue(options.interval)


def watch_run_queue(seconds: float) -> float:
    """Gives its mean length over that time, without the thread that looks."""
    threads = 0
    for _ in range(LOOKS_AT_RUN_QUEUE):
        time.sleep(seconds / LOOKS_AT_RUN_QUEUE)
        threads += max(0, int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0]) - 1)
    return threads / LOOKS_AT_RUN_QUEUE


def keep_saving_stacks(processes: "Processes", options: argparse.Namespace) -> None:
    """Taking a JVM's stacks pauses it, and every pass waits for every executor, so only a few machines should."""
    jcmd = engine.JAVA.with_name("jcmd")
    while True:
        time.sleep(options.stacks)
        for pid, role in list(processes.running.items()):
            if role in ENGINE_ROLES:
                stacks = subprocess.run([jcmd, pid, "Thread.print"], capture_output=True, check=False).stdout
                (options.out / f"stacks-{role}-{time.time():.0f}.gz").write_bytes(gzip.compress(stacks))


def machine_cpu() -> dict[str, float]:
    user, nice, system, _, disk_wait, irq, soft_irq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy_s": user + nice + system + irq + soft_irq, "stolen_s": stolen, "disk_wait_s": disk_wait}
    return {name: count / TICKS_PER_SECOND for name, count in ticks.items()}


def interface_of(address: str) -> str:
    """Only this one is counted, since a tunnel, a bond or a bridge shows the same bytes on several."""
    with socket.socket() as asker:
        for _, name in socket.if_nameindex():
            request = name.encode().ljust(40, b"\0")
            with contextlib.suppress(OSError):  # It has no address.
                own, mask = (socket.inet_ntoa(fcntl.ioctl(asker, what, request)[20:24]) for what in (ADDRESS, NETMASK))
                if ipaddress.ip_address(address) in ipaddress.ip_network(f"{own}/{mask}", strict=False):
                    return name
    sys.exit(f"No network interface of this machine has the address {address}. Give the right one with --address.")


def network(interface: str) -> dict[str, float]:
    counters = Path("/sys/class/net", interface, "statistics")
    received, sent = (int((counters / name).read_text()) // 1000 for name in ("rx_bytes", "tx_bytes"))
    return {"received_kb": received, "sent_kb": sent}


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
        self.used: dict[str, dict[str, float]] = {f"{role}_s": {} for role in ROLES}
        self.used |= {counter: {} for counter in JVM_THREADS}
        self.meters: dict[str, ProcessMeter] = {}

    def cpu(self) -> dict[str, float]:
        """Each role's CPU time so far, with that of its processes that have ended."""
        self.running = {}
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if role := self._role(process):
                    self.used[f"{role}_s"][process.name] = cpu_seconds(process)
                    self.running[process.name] = role
                    if role in ENGINE_ROLES:
                        threads = self.meters.setdefault(process.name, ProcessMeter(int(process.name))).read()
                        for counter, kind in JVM_THREADS.items():
                            self.used[counter][process.name] = threads[kind]
            except OSError:
                continue  # It has just ended, or is another user's.
        return {counter: sum(used.values()) for counter, used in self.used.items()}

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
