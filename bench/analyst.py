"""An analyst who keeps a shell open, and asks the watchlist query again and again with other constants."""

import itertools
import json
import math
import subprocess
import threading
import time
from typing import Any

import engine

PAUSE_SECONDS = 1


class Analyst:
    def __init__(self, system: engine.Engine, version: int) -> None:
        self.system, self.version = system, version
        self.sql = (engine.QUERIES / "11-watchlist-ring.sql").read_text()
        self.watchlists = itertools.cycle(range(400))
        self.shell: subprocess.Popen[bytes] | None = None

    def ask_until(self, ended: threading.Event, most: float = math.inf) -> dict[str, float]:
        """The waits, from sending a query's text to having its rows. A failure ends the shell, and another is begun."""
        waits: list[float] = []
        failures = 0
        while len(waits) + failures < most and not ended.wait(PAUSE_SECONDS) and not self.system.is_late():
            wait = self.ask()
            if math.isfinite(wait):
                waits.append(round(wait, 2))
            else:
                failures += 1
        self.leave()
        return describe(waits, failures)

    def ask(self) -> float:
        """The seconds until the rows had come, or infinity if they never did."""
        if not self.shell:
            self.shell = self.system.open_shell()
            ask(self.shell, f"CALL pin({self.version})")
        start = time.monotonic()
        if ask(self.shell, self.sql.replace("% 400 = 7", f"% 400 = {next(self.watchlists)}")) is not None:
            return time.monotonic() - start
        self.leave()
        return math.inf

    def leave(self) -> None:
        if shell := self.shell:
            self.shell = None
            shell.kill()
            shell.wait()


def ask(shell: Any, statement: str) -> Any:
    """The rows with which an open shell answers, or None if it has ended."""
    try:
        shell.stdin.write(f"{statement};\n".encode())
    except BrokenPipeError:
        return None
    answer = b""
    for line in shell.stdout:
        answer += line
        if line.endswith(b"]\n"):
            return json.loads(answer)
    return None


def describe(waits: list[float], failures: int) -> dict[str, float]:
    """Quantiles are by nearest rank."""
    ranked = sorted(waits)
    quantiles = {"median": 0.5, "p95": 0.95, "max": 1}
    seconds = {f"seconds_{name}": ranked[math.ceil(q * len(ranked)) - 1] for name, q in quantiles.items() if ranked}
    return {"answered": len(waits), "failed": failures} | seconds
