"""Holds a JVM when a thread enters a method, so that a fault can strike at a moment that lasts microseconds."""

import queue
import re
import subprocess
import threading

from lab.system import Missed

# A JVM needs this option. It then listens on a free port of its machine's loopback, which jdb learns from the process.
AGENT = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0"
REPLY_SECONDS = 30


class Breakpoint:
    """The JDK's debugger, on one process. All threads stand still from an arrival until `let_pass` or `close`.

    Each thread that arrives is put on `arrivals`, as this breakpoint and the thread's name.
    """

    def __init__(self, inside: list[str], pid: int, method: str, arrivals: "queue.Queue[tuple[Breakpoint, str]]"):
        self.pid = pid
        self.is_set = False
        self._values: queue.Queue[str] = queue.Queue()
        command = ["jdb", "-J-XX:TieredStopAtLevel=1", "-connect", f"com.sun.jdi.ProcessAttach:pid={pid}"]
        self._jdb = subprocess.Popen(
            [*inside, *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        threading.Thread(target=self._listen, args=(arrivals,), daemon=True).start()
        self._tell(f"stop in {method}")

    def number(self, expression: str) -> str:
        """As the thread that came last sees it."""
        self._tell(f"print {expression}")
        try:
            return self._values.get(timeout=REPLY_SECONDS)
        except queue.Empty:
            raise Missed(f"process {self.pid} did not tell {expression}") from None

    def let_pass(self) -> None:
        self._tell("cont")

    def close(self) -> None:
        self._jdb.kill()
        self._jdb.wait()

    def _tell(self, command: str) -> None:
        try:
            print(command, file=self._jdb.stdin, flush=True)
        except BrokenPipeError:
            raise Missed(f"the debugger of process {self.pid} has ended") from None

    def _listen(self, arrivals: "queue.Queue[tuple[Breakpoint, str]]") -> None:
        for line in self._jdb.stdout or ():
            if thread := re.search(r'"thread=([^"]*)"', line):
                arrivals.put((self, thread[1]))
            elif re.search("(Set|Deferring) breakpoint", line):
                self.is_set = True
            elif value := re.search(r" = (-?\d+)$", line):
                self._values.put(value[1])
