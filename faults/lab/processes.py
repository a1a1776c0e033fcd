"""Signals, with proof that they took effect."""

import contextlib
import glob
import os
import signal
from pathlib import Path

from lab.system import Missed, observe


def state(pid):
    """The kernel's letter for the process, such as T for stopped; None once all of its threads are gone."""
    with contextlib.suppress(OSError, IndexError):
        letter = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        if letter != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1:
            return letter
    return None


def send(pids, number):
    """Returns those that were there to receive it."""
    reached = []
    for pid in filter(state, pids):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
            reached.append(pid)
    return reached


def start_ticks(pid: int) -> str | None:
    with contextlib.suppress(OSError, IndexError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    return None


def kill(pids):
    """A busy computer soon gives a dead process's number to a new process or thread, which has another start."""
    starts = {pid: start_ticks(pid) for pid in pids}
    reached = send(starts, signal.SIGKILL)

    def lives(pid: int) -> bool:
        return bool(state(pid)) and start_ticks(pid) == starts[pid]

    observe(lambda: not any(map(lives, reached)), "a process outlived SIGKILL", seconds=60)
    return reached


@contextlib.contextmanager
def frozen(pids):
    reached = send(pids, signal.SIGSTOP)
    try:
        if not reached:
            raise Missed("there was no process to freeze")
        observe(lambda: all(state(pid) in ("T", None) for pid in reached), "a process did not stop")
        yield reached
    finally:
        send(reached, signal.SIGCONT)


def thread_seconds(pids):
    """The processor time of each thread of these JVMs, but for those that compile and collect garbage."""
    found = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    stat = Path(f"/proc/{pid}/task/{thread}/stat").read_text()
                    name, _, fields = stat.partition("(")[2].rpartition(")")
                    if not name.startswith(("C1 ", "C2 ", "Sweeper", "G1 ", "GC ", "VM ")):
                        found[thread] = sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return found


def thread_states(pids, name):
    """The kernel's letter for each thread of that name, of which it keeps only the first 15 characters."""
    found = []
    for pid in pids:
        for thread in glob.glob(f"/proc/{pid}/task/*/stat"):
            with contextlib.suppress(OSError):
                own, _, fields = Path(thread).read_text().partition("(")[2].rpartition(")")
                if own == name[:15]:
                    found.append(fields.split()[0])
    return found


def _mentioning(pids, file, text):
    found = []
    for pid in pids:
        with contextlib.suppress(OSError):
            if text.encode() in Path(f"/proc/{pid}/{file}").read_bytes():
                found.append(pid)
    return found


def with_variable(assignment):
    return _mentioning([int(name) for name in os.listdir("/proc") if name.isdigit()], "environ", f"{assignment}\0")


def running_class(pids, name):
    return _mentioning(pids, "cmdline", name)


def using_library(pids, name):
    return _mentioning(pids, "maps", name)
