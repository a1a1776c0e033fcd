"""The record of a run: what each client sent and got back, and what was done to the cluster meanwhile.

It is a folder that can be checked later, and elsewhere: history.jsonl, the loaded files in batches/, and the
results in results/. All times are the clients' clock.
"""

import contextlib
import dataclasses
import itertools
import json
import math
import threading
import time
from pathlib import Path

# How long a client waits for a reply, and the harness for a healed cluster, before calling it a hang.
HANG_SECONDS = 240


@dataclasses.dataclass
class Request:
    """`reply["outcome"]` is one of complete, failed, bad_input, refused, unknown, hung and killed."""

    id: str
    kind: str
    client: str
    sent: dict
    began: float
    ended: float = math.inf
    reply: dict = dataclasses.field(default_factory=lambda: {"outcome": "hung"})
    phase: str = "sent"

    @property
    def outcome(self):
        return self.reply["outcome"]

    @property
    def complete(self):
        return self.outcome == "complete"

    def __str__(self):
        return f"{self.id} ({self.client}, {self.sent}, {clock(self.began)} to {clock(self.ended)})"


@dataclasses.dataclass
class Fault:
    """`costs` is the worst that it can take away: "worker", "machine" (one, in any role), "rack", "client" or "more".

    `evidence` shows that it really struck, and `phases` is what the requests in flight were doing. `recovered` is when
    the cluster was whole and had answered again, and is infinite if that never happened.

    `gateways` are those that the victim runs, as HOST:PORT; None if that was not recorded.
    """

    kind: str
    victim: str
    costs: str
    evidence: str
    phases: list = dataclasses.field(default_factory=list)
    struck: float = math.inf
    healed: float = math.inf
    recovered: float = math.inf
    gateways: list = None

    def __str__(self):
        return f"{self.kind} of {self.victim} at {clock(self.struck)}"


def clock(seconds):
    return time.strftime("%H:%M:%S", time.gmtime(seconds)) if seconds < math.inf else "never"


@dataclasses.dataclass
class History:
    folder: Path
    requests: list
    faults: list

    @staticmethod
    def read(folder):
        entries = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
        latest = {entry["request"]["id"]: entry["request"] for entry in entries if "request" in entry}
        return History(
            folder,
            [Request(**fields) for fields in latest.values()],
            [Fault(**entry["fault"]) for entry in entries if "fault" in entry],
        )

    def of(self, *kinds):
        return [request for request in self.requests if request.kind in kinds]

    def faults_between(self, began, ended):
        return [fault for fault in self.faults if fault.struck <= ended and began <= fault.recovered]


class Recorder:
    """Writes a request down before it is sent, and again with its reply."""

    def __init__(self, folder):
        self.folder = folder
        self.requests = []
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def request(self, kind, client, **sent):
        request = Request(f"{kind}-{next(self._numbers)}", kind, client, sent, time.time())
        self.requests.append(request)
        self._write("request", request)
        yield request
        request.ended = time.time()
        self._write("request", request)

    def amend(self, request, **findings):
        """Adds to a reply what was found out after the request had ended."""
        request.reply |= findings
        self._write("request", request)

    def fault(self, fault):
        self._write("fault", fault)

    def in_flight(self):
        return [request for request in self.requests if request.ended == math.inf]

    def _write(self, name, entry):
        with self._lock, open(self.folder / "history.jsonl", "a") as file:
            print(json.dumps({name: dataclasses.asdict(entry)}), file=file)
