"""What the embedded engine's process spent its CPU time on, moment by moment.

The kernel says how much CPU time the process, its JIT compilers and its collector have used. The rest is divided among
the stacks that Java Flight Recorder sampled meanwhile. Counting samples would not do: the recorder takes only a few
threads at a time, so it would overrate whatever runs on one thread.
"""

import bisect
import collections
import contextlib
import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import engine

READING_SECONDS = 0.02
COMPILER = "JIT compiler"
JVM_THREADS = {COMPILER: ("C1 Compiler", "C2 Compiler"), "collector": ("GC Thread", "G1 ")}
OTHER_THREADS = "other threads"


class Charge(NamedTuple):
    epoch_seconds: float
    operator: str
    cpu_seconds: float


class CpuTimeline:
    def __init__(self, recording: Path) -> None:
        self.recording = recording
        self.charges: list[Charge] = []

    def record(self, system: engine.Engine, *words: object) -> None:
        """Runs a command under the recorder, whose options some JVMs add to the standard output."""
        flags = (
            f"-XX:StartFlightRecording:filename={self.recording},maxsize=0,settings=none,"
            "+jdk.ExecutionSample#enabled=true,+jdk.ExecutionSample#period=10ms -XX:+DebugNonSafepoints"
            " -Xlog:jfr+startup=error -Xshare:off"  # Java 17 crashes if it records while it uses the class archive.
        )
        process = system.start(*words, java_options=flags)
        meter, readings = ProcessMeter(process.pid), []
        with ThreadPoolExecutor() as beside, contextlib.suppress(FileNotFoundError, ProcessLookupError):
            answer = beside.submit(system.output, process)
            while not answer.done():
                readings.append((time.time(), meter.read()))
                time.sleep(READING_SECONDS)
        answer.result()
        self._charge(readings, self._samples())

    def between(self, start: float, end: float) -> dict[str, float]:
        """CPU seconds by operator, between two times since the epoch."""
        first, last = (bisect.bisect(self.charges, moment, key=lambda c: c.epoch_seconds) for moment in (start, end))
        seconds: dict[str, float] = collections.defaultdict(float)
        for charge in self.charges[first:last]:
            seconds[charge.operator] += charge.cpu_seconds
        return {operator: used for operator, used in seconds.items() if used > 0}

    def _samples(self) -> list[tuple[float, str]]:
        reader = Path(__file__).with_name("OperatorSamples.java")
        lines = subprocess.check_output([engine.JAVA, reader, self.recording], text=True).splitlines()
        return sorted((int(millis) / 1000, operator) for millis, operator in (line.split("\t") for line in lines))

    def _charge(self, readings: list[tuple[float, dict[str, float]]], samples: list[tuple[float, str]]) -> None:
        moments = [moment for moment, _ in samples]
        for (start, before), (end, after) in itertools.pairwise(readings):
            self.charges += [Charge(end, kind, after[kind] - before[kind]) for kind in JVM_THREADS]
            sampled = samples[bisect.bisect(moments, start) : bisect.bisect(moments, end)]
            operators = [operator for _, operator in sampled] or ["not sampled"]
            each = (after[OTHER_THREADS] - before[OTHER_THREADS]) / len(operators)
            self.charges += [Charge(end, operator, each) for operator in operators]


class ProcessMeter:
    """Reads a JVM's CPU seconds so far, by kind of thread. Compiler threads come and go, so it remembers them."""

    def __init__(self, pid: int) -> None:
        self.folder = Path(f"/proc/{pid}")
        self.kinds: dict[str, str] = {}
        self.seen: set[str] = set()
        self.used: dict[str, dict[str, float]] = {kind: {} for kind in JVM_THREADS}

    def read(self) -> dict[str, float]:
        threads = set(os.listdir(self.folder / "task"))
        for thread in threads & self.seen:  # A thread that has only just started still has its parent's name.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if (kind := self._kind_of(thread)) in JVM_THREADS:
                    self.used[kind][thread] = cpu_seconds(self.folder / "task" / thread)
        self.seen = threads
        totals = {kind: sum(used.values()) for kind, used in self.used.items()}
        return totals | {OTHER_THREADS: cpu_seconds(self.folder) - sum(totals.values())}

    def _kind_of(self, thread: str) -> str:
        if thread not in self.kinds:
            name = (self.folder / "task" / thread / "comm").read_text()
            kinds = (kind for kind, prefixes in JVM_THREADS.items() if name.startswith(prefixes))
            self.kinds[thread] = next(kinds, OTHER_THREADS)
        return self.kinds[thread]


def cpu_seconds(folder: Path) -> float:
    """Of the process or thread that has this folder below /proc."""
    user, kernel = (folder / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(kernel)) / os.sysconf("SC_CLK_TCK")
