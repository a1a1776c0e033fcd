"""A local cluster's executors as machines on shared hosts: each has CPUs of its own, and a changing few are slow."""

import bisect
import contextlib
import functools
import os
import random
import statistics
import time
from collections.abc import Collection, Iterator
from pathlib import Path

from machine import Throttle

SLOW, MIDDLING = (0.25, 0.5), (0.6, 0.8)
MEAN_SPEED = 0.83
MACHINES_PER_SLOW_ONE = 12
PERIOD_SECONDS = 0.05
HORIZON_SECONDS = 3600


class Speeds:
    """Each machine's speed at each moment, drawn to fit journal/measurements/the-full-night.md.

    One machine in twelve is slow, and always at least one. So many more are middling that the mean is near MEAN_SPEED,
    and the rest have speed 1. When a machine's spell ends, another that had full speed takes its part.
    """

    def __init__(self, machines: int, seed: int, spell_seconds: float) -> None:
        rng = random.Random(seed)
        slow = max(1, round(machines / MACHINES_PER_SLOW_ONE))
        left_to_lose = machines * (1 - MEAN_SPEED) - slow * (1 - statistics.mean(SLOW))
        parts = [SLOW] * slow + [MIDDLING] * max(0, round(left_to_lose / (1 - statistics.mean(MIDDLING))))
        players: list[int | None] = [None] * len(parts)
        ends, speeds = [0.0] * len(parts), [1.0] * machines
        self._moments: list[float] = []
        self._speeds: list[tuple[float, ...]] = []
        while (now := min(ends)) < HORIZON_SECONDS:
            part = ends.index(now)
            successor = rng.choice(sorted(set(range(machines)).difference(players)))
            if (before := players[part]) is not None:
                speeds[before] = 1.0
            players[part], speeds[successor] = successor, rng.uniform(*parts[part])
            ends[part] += spell_seconds * rng.triangular(0.2, 2.4, 0.4)
            self._moments.append(now)
            self._speeds.append(tuple(speeds))

    def at(self, seconds: float) -> tuple[float, ...]:
        return self._speeds[bisect.bisect(self._moments, seconds % HORIZON_SECONDS) - 1]


@contextlib.contextmanager
def slowed(executors: list[int], speeds: Speeds | None) -> Iterator[list[Throttle]]:
    """Holds the processes to their speeds, whose clock starts now. None slows nobody."""
    start = time.monotonic()

    def speed_of(machine: int) -> float:
        return speeds.at(time.monotonic() - start)[machine] if speeds else 1.0

    with contextlib.ExitStack() as ending:
        throttles = []
        for machine, pid in enumerate(executors):
            throttles.append(Throttle([pid].copy, functools.partial(speed_of, machine), PERIOD_SECONDS))
            ending.callback(throttles[-1].end)
        yield throttles


@contextlib.contextmanager
def pinned(executors: list[int], others: list[int], cores_each: int) -> Iterator[None]:
    """Gives each executor its own CPUs. The others, this process and the commands that it starts share the rest."""
    cpus = sorted(os.sched_getaffinity(0))
    places = dict.fromkeys([*others, os.getpid()], cpus[len(executors) * cores_each :])
    places |= {pid: cpus[number * cores_each :][:cores_each] for number, pid in enumerate(executors)}
    try:
        for pid, own in places.items():
            pin(pid, own)
        yield
    finally:
        for pid in places:
            pin(pid, cpus)


def pin(pid: int, cpus: Collection[int]) -> None:
    """Of all threads. A new one inherits the CPUs of its maker, which may not have been moved yet, so this repeats."""
    moved = True
    while moved:
        moved = False
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                if os.sched_getaffinity(int(thread.name)) != set(cpus):
                    os.sched_setaffinity(int(thread.name), cpus)
                    moved = True


def busy_seconds(cpus: Collection[int]) -> float:
    """What all processes have used of these CPUs so far, interrupts aside."""
    names = {f"cpu{cpu}" for cpu in cpus}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(ticks) for line in lines if line[0] in names for ticks in line[1:4]) / os.sysconf("SC_CLK_TCK")
