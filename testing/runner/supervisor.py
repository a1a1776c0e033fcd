"""Runs one command on given cores, and measures and ends every process that it starts.

A cluster's daemons leave their parents and their sessions. This process adopts them, so that none outlives the job and
their processor time is counted. It is a program of its own because Linux lets only a whole process adopt.
"""

import argparse
import contextlib
import ctypes
import fcntl
import json
import os
import resource
import signal
import socket
import struct
import sys
import threading
import time
from pathlib import Path

import psutil

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
CLONE_NEWNET, SIOCSIFFLAGS, IFF_UP = 0x40000000, 0x8914, 1
SAMPLE_SECONDS = 2
TIDY_SECONDS = 10
SHAKER = Path(__file__).with_name("shaker.py")


class Supervisor:
    def __init__(self, command: list[str], is_shaken: bool) -> None:
        self.status = 1
        self.most_bytes = 0
        self._ended = threading.Event()
        self._pid = os.posix_spawnp(command[0], command, os.environ, setsigdef=[signal.SIGPIPE, signal.SIGXFSZ])
        if is_shaken:
            os.posix_spawn(sys.executable, [sys.executable, str(SHAKER)], os.environ)
        self._reaper = threading.Thread(target=self._reap)
        self._reaper.start()

    def ends_within(self, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while not self._ended.wait(min(seconds, SAMPLE_SECONDS)):
            self.most_bytes = max(self.most_bytes, sum(map(private_bytes, descendants())))
            if time.monotonic() > deadline:
                return False
        return True

    def dump_threads(self) -> None:
        """A JVM answers this signal by printing its stacks."""
        self._send(signal.SIGQUIT, SAMPLE_SECONDS)

    def end_everything(self) -> None:
        self._send(signal.SIGTERM, TIDY_SECONDS)
        while self._reaper.is_alive():
            for process in descendants():
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            self._reaper.join(0.1)

    def _send(self, number: int, patience_seconds: float) -> None:
        if not self._ended.is_set():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid, number)
            self._ended.wait(patience_seconds)

    def _reap(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while True:
                pid, status = os.wait()
                if pid == self._pid and not self._ended.is_set():
                    self.status = os.waitstatus_to_exitcode(status)
                    self._ended.set()


def descendants() -> list[psutil.Process]:
    return psutil.Process().children(recursive=True)


def private_bytes(process: psutil.Process) -> int:
    try:
        memory = process.memory_info()
    except psutil.NoSuchProcess:
        return 0
    return memory.rss - memory.shared


def enter_own_network() -> None:
    """Leaves the job only a loopback, whose ports no other job can take. Without root, it stays where it is."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
        with socket.socket() as control:
            fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def main() -> int:
    parser = argparse.ArgumentParser()
    parser.add_argument("--cores", type=int, nargs="+", required=True)
    parser.add_argument("--limit-seconds", type=float, required=True)
    parser.add_argument("--usage", type=Path, required=True)
    parser.add_argument("--shake", action="store_true")
    parser.add_argument("--own-network", action="store_true")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.default_int_handler)
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    os.sched_setaffinity(0, options.cores)
    if options.own_network:
        enter_own_network()

    began = time.monotonic()
    supervisor = Supervisor(options.command, options.shake)
    try:
        if hangs := not supervisor.ends_within(options.limit_seconds):
            supervisor.dump_threads()
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        supervisor.end_everything()
    if hangs:
        print(f"\nThe job was ended, since it had not finished after {options.limit_seconds:.0f} s.")
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    usage = {
        "seconds": time.monotonic() - began,
        "cpu_seconds": used.ru_utime + used.ru_stime,
        "memory_gib": supervisor.most_bytes / 2**30,
    }
    options.usage.write_text(json.dumps(usage))
    return 1 if hangs else supervisor.status


if __name__ == "__main__":
    sys.exit(main())
