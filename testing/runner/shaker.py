"""Holds up random threads of its parent's other descendants, so that rare orders of events become common.

A held thread is stopped as a debugger would stop it. Lowering its priority is not enough, since Linux still runs
a thread that has slept within milliseconds. journal/checks/chance-failures.md has the measurements.
"""

import contextlib
import ctypes
import os
import random
import time
from collections.abc import Iterable

import psutil

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS_TOO = 0x40000000
POLL_SECONDS = 0.004
SECONDS_BETWEEN_SEARCHES = 1
HELD_FRACTIONS = (0.03, 0.1, 0.1, 0.3)
LONGEST_HOLD_SECONDS = 2
# Most holds end when the job has nothing else to do. These few go on, to let its timers and polls overtake.
STALL_CHANCE, LONGEST_STALL_SECONDS = 0.02, 0.5
# A job that uses less than this fraction of a core is taken to wait for a held thread.
IDLE_LOAD = 0.1

libc = ctypes.CDLL(None)


def ptrace(request: int, thread: int, signal_number: int = 0) -> bool:
    return libc.ptrace(request, thread, None, ctypes.c_void_p(signal_number)) == 0


class Shaker:
    def __init__(self) -> None:
        self._processes: list[psutil.Process] = []
        # For each stopped thread, the signal that it was about to handle, or 0.
        self._stopped: dict[int, int] = {}

    def shake_descendants_of(self, parent: psutil.Process) -> None:
        while parent.is_running():
            self._processes = [process for process in parent.children(recursive=True) if process.pid != os.getpid()]
            next_search = time.monotonic() + SECONDS_BETWEEN_SEARCHES
            while time.monotonic() < next_search:
                self._hold_some_threads()

    def _hold_some_threads(self) -> None:
        fraction = random.choice(HELD_FRACTIONS)
        chosen = [thread for thread in self._threads() if random.random() < fraction]
        random.shuffle(chosen)
        held = [thread for thread in chosen if ptrace(PTRACE_SEIZE, thread) and ptrace(PTRACE_INTERRUPT, thread)]
        deadline = time.monotonic() + LONGEST_HOLD_SECONDS * random.random() ** 3
        if random.random() < STALL_CHANCE:
            time.sleep(random.uniform(0, LONGEST_STALL_SECONDS))
        while True:
            if self._stays_idle():
                del held[len(held) // 2 :]
            if time.monotonic() > deadline:
                held.clear()
            self._release_all_but(held)
            if not held:
                return

    def _threads(self) -> list[int]:
        threads: list[int] = []
        for process in filter(psutil.Process.is_running, self._processes):
            with contextlib.suppress(OSError):
                threads += map(int, os.listdir(f"/proc/{process.pid}/task"))
        return threads

    def _stays_idle(self) -> bool:
        before = sum(map(cpu_seconds, self._processes))
        time.sleep(POLL_SECONDS)
        return sum(map(cpu_seconds, self._processes)) - before < IDLE_LOAD * POLL_SECONDS

    def _release_all_but(self, held: Iterable[int]) -> None:
        """A thread that has not stopped yet is released by a later call."""
        with contextlib.suppress(ChildProcessError):
            while (event := os.waitpid(-1, os.WNOHANG | WAIT_FOR_THREADS_TOO))[0]:
                thread, status = event
                if os.WIFSTOPPED(status):
                    is_ptrace_event = status >> 16
                    self._stopped[thread] = 0 if is_ptrace_event else os.WSTOPSIG(status)
        for thread in self._stopped.keys() - held:
            ptrace(PTRACE_DETACH, thread, self._stopped.pop(thread))


def cpu_seconds(process: psutil.Process) -> float:
    """Finer than psutil's figure, which counts in hundredths."""
    clock = ctypes.c_int()
    with contextlib.suppress(OSError):
        if libc.clock_getcpuclockid(process.pid, ctypes.byref(clock)) == 0:
            return time.clock_gettime(clock.value)
    return 0


if __name__ == "__main__":
    Shaker().shake_descendants_of(psutil.Process(os.getppid()))
