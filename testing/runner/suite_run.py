"""One run of the suite: starts what the scheduler admits, and prints each outcome."""

import queue
import textwrap
import threading
import time
import traceback

from runner import project
from runner.execution import Outcome, execute
from runner.jobs import Job, Usage, is_build_step, results_of
from runner.scheduler import Placement, Scheduler

# A job hangs once it has taken this long, and this many times its recorded time besides.
HANG_SECONDS, HANG_FACTOR = 600, 4
# The first build on a machine downloads every library.
BUILD_HANG_SECONDS = 3600
FAILURES_SHOWN = 5


class SuiteRun:
    def __init__(self, scheduler: Scheduler) -> None:
        self.outcomes: dict[str, Outcome] = {}
        self._scheduler = scheduler
        self._began = time.monotonic()
        self._unfinished = 0
        self._finished: queue.Queue[tuple[Placement, Outcome]] = queue.Queue()

    def start(self, jobs: list[Job]) -> None:
        self._unfinished += len(jobs)
        self._scheduler.add(jobs)
        self._start_what_fits()

    def has_news(self) -> bool:
        return not self._finished.empty()

    def finish(self) -> None:
        while self._unfinished:
            placement, outcome = self._finished.get()
            self._unfinished -= 1
            self._scheduler.finish(placement)
            self._start_what_fits()
            self._report(placement, outcome)

    def say(self, text: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - self._began), 60)
        print(f"{minutes:2}:{seconds:02} {text}", flush=True)

    def _start_what_fits(self) -> None:
        for placement in self._scheduler.start_what_fits(time.monotonic()):
            # A supervisor ends its job when the thread that started it dies, so an interrupted run leaves nothing.
            threading.Thread(target=self._execute, args=[placement], daemon=True).start()

    def _execute(self, placement: Placement) -> None:
        job = placement.job
        least_seconds = BUILD_HANG_SECONDS if is_build_step(job.name) else HANG_SECONDS
        limit_seconds = least_seconds + HANG_FACTOR * self._scheduler.expected_seconds(job)
        try:
            outcome = execute(job, placement.cores, limit_seconds, results_of(job.name))
        except Exception:
            outcome = Outcome(Usage(0, 0, 0), failures=[traceback.format_exc()])
        self._finished.put((placement, outcome))

    def _report(self, placement: Placement, outcome: Outcome) -> None:
        job, usage = placement.job, outcome.usage
        self.outcomes[job.name] = outcome
        self.say(
            f"{'FAILED' if outcome.failures else 'ok':6} {usage.seconds:4.0f} s"
            f" {usage.cpu_seconds / max(usage.seconds, 0.1):4.1f}/{len(placement.cores)} cores"
            f" {usage.memory_gib:4.1f}/{job.needs.memory_gib:<2g} GiB  {job.name}"
        )
        for failure in outcome.failures[:FAILURES_SHOWN]:
            print(textwrap.indent(failure, "      | "), end="\n\n")
        if outcome.failures:
            print(f"      All of it is in {project.relative(results_of(job.name))}/log.", flush=True)
