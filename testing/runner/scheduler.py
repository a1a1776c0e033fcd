"""Decides which jobs start when, and on which cores. It runs nothing, and is told the time."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from runner.jobs import Job, Usage, is_build_step

LAUNCHER = "build/launcher"
# A new job starts early, in case it is a long one.
UNRECORDED_SECONDS = 120


@dataclass(frozen=True)
class Placement:
    job: Job
    cores: Sequence[int]
    expected_end: float


class Scheduler:
    """Starts the longest job first. A shorter one passes it only if that is not expected to delay it."""

    def __init__(self, cores: Iterable[int], memory_gib: float, recorded: Mapping[str, Usage]) -> None:
        self._cores = frozenset(cores)
        self._memory_gib = memory_gib
        self._recorded = recorded
        self._waiting: list[Job] = []
        self._running: list[Placement] = []

    def add(self, jobs: Iterable[Job]) -> None:
        self._waiting.extend(jobs)
        self._waiting.sort(key=lambda job: (not is_build_step(job.name), -self.expected_seconds(job)))

    def expected_seconds(self, job: Job) -> float:
        used = self._recorded.get(job.recorded_name)
        seconds = used.seconds if used else UNRECORDED_SECONDS
        return seconds * max(1, job.needs.cores / len(self._cores))

    def start_what_fits(self, now: float) -> list[Placement]:
        started = []
        blocked = None
        for job in list(self._waiting):
            cores = self._cores_for(job, self._running)
            placement = Placement(job, cores, now + self.expected_seconds(job))
            if not cores:
                blocked = blocked or job
            elif not (blocked and self._delays(placement, blocked)):
                self._waiting.remove(job)
                self._running.append(placement)
                started.append(placement)
        return started

    def finish(self, placement: Placement) -> None:
        self._running.remove(placement)

    def _cores_for(self, job: Job, beside: Sequence[Placement]) -> list[int]:
        """None if it does not fit. A job that needs more than the machine has runs alone."""
        if job.needs.launcher and any(other.job.name == LAUNCHER for other in beside):
            return []
        free = sorted(self._cores.difference(*(other.cores for other in beside)))
        memory_gib = job.needs.memory_gib + sum(other.job.needs.memory_gib for other in beside)
        fits = job.needs.cores <= len(free) and memory_gib <= self._memory_gib
        return free[: job.needs.cores] if fits or not beside else []

    def _delays(self, placement: Placement, blocked: Job) -> bool:
        return self._earliest_start(blocked, [*self._running, placement]) > self._earliest_start(blocked, self._running)

    def _earliest_start(self, job: Job, running: Sequence[Placement]) -> float:
        for moment in sorted(other.expected_end for other in running):
            if self._cores_for(job, [other for other in running if other.expected_end > moment]):
                return moment
        return math.inf
