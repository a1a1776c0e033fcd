"""Killing, freezing and slowing machines: those of a local cluster by signal, and real ones by the user's commands."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
FAULTS = (*SIGNALS, "crawl")
VICTIMS = ("worker", "namenode", "gateway")


def add_options(parser):
    parser.add_argument("--strike", metavar="COMMAND", help="with --connect: run as `COMMAND FAULT KIND [GATEWAY]`")
    parser.add_argument("--revive", metavar="COMMAND", help="with --connect: brings it back, and waits until it serves")


def choose(system, options, kind):
    """A machine that stores data and runs a worker, and also is the active NameNode's or a working gateway's."""
    if options.strike:
        return RealMachine(options, kind)
    if options.connect or not (options.machines or options.home):
        sys.exit("To lose a machine, give --machines, a cluster's --home, or --connect with --strike.")
    return LocalMachine(system, kind)


class RealMachine:
    def __init__(self, options, kind):
        self.options, self.kind = options, kind

    def strike(self, fault, gateway=None):
        subprocess.run(f"{self.options.strike} {fault} {self.kind} {gateway or ''}", shell=True, check=True)

    def revive(self):
        if self.options.revive:
            subprocess.run(self.options.revive, shell=True, check=True)


class LocalMachine:
    def __init__(self, system, kind):
        self.system, self.kind = system, kind
        self.processes = system.run("cluster", "status", "--wait")["processes"]
        self.name = self.crawl = None

    def strike(self, fault, gateway=None):
        """`gateway` is the address of the busiest, if that is known."""
        if self.kind == "worker":
            chosen = self.processes[-1]
        else:
            holders = [process for process in self.processes if process["role"] == self.kind]
            chosen = max(holders, key=lambda p: (p["leader"], p["address"] == (gateway or "").split(":")[0]))
        self.name = chosen["machine"]
        supervisor = next(p for p in self.processes if p["machine"] == self.name and p["role"] == "node")
        if fault == "crawl":
            self.crawl = crawl(next(p for p in self.processes if p["machine"] == self.name and p["role"] == "worker"))
        else:
            os.killpg(supervisor["pid"], SIGNALS[fault])

    def revive(self):
        if self.crawl:
            self.crawl.end()
        if self.name:
            self.system.run("cluster", "stop", self.name)
            self.system.run("cluster", "up")


class Throttle:
    """Holds processes to a fraction of their speed, by pausing them once in every period. Both may change meanwhile."""

    def __init__(self, pids: Callable[[], list[int]], speed: Callable[[], float], period_seconds: float) -> None:
        self._pids, self._speed, self._period = pids, speed, period_seconds
        self._seconds = self._paused_seconds = 0.0
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def end(self) -> None:
        self._ended.set()
        self._thread.join()

    def speed_so_far(self) -> float:
        """The measured part of the time in which the processes could run."""
        return 1 - self._paused_seconds / self._seconds if self._seconds else 1.0

    def _run(self) -> None:
        owed = 0.0  # A busy computer wakes this thread late, and the next pause makes up for that.
        while not self._ended.is_set() and threading.main_thread().is_alive():
            start, speed = time.monotonic(), self._speed()
            paused = self._pause((1 - speed) * self._period + owed) if speed < 1 else 0.0
            self._ended.wait(speed * self._period)
            seconds = time.monotonic() - start
            owed += (1 - speed) * seconds - paused
            self._seconds, self._paused_seconds = self._seconds + seconds, self._paused_seconds + paused

    def _pause(self, seconds: float) -> float:
        pids = self._pids()
        signal_all(pids, signal.SIGSTOP)
        start = time.monotonic()
        self._ended.wait(seconds)
        signal_all(pids, signal.SIGCONT)
        return time.monotonic() - start


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def crawl(worker: dict) -> Throttle:
    """Pauses a worker's executor for 0.9 s of every second, and likewise each of its successors."""
    return Throttle(lambda: children_of(worker["pid"]), lambda: 0.1, period_seconds=1)


def children_of(parent: int) -> list[int]:
    children = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(stat.read_text().rpartition(")")[2].split()[1]) == parent:
                children.append(int(stat.parent.name))
    return children
