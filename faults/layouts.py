"""Nights that are reduced over a layout, and faults that are aimed at the three phases in which one can be lost.

No client is told of these phases, so they are read from the threads of the gateways and the executors.
"""

import contextlib
import itertools
import json
import random

import catalogue
import nemesis
import workload
from clients.traffic import Traffic
from lab import processes

# Only the exchange can notice these, and it tries each message twice, so it takes longer to give up than Spark does.
PEER_KINDS = ("cut_peer_port", "cut_peer_link")
KINDS = (
    "kill_executor",
    "freeze_executor",
    "kill_machine",
    "freeze_machine",
    "isolate_machine",
    "cut_two_workers",
    *PEER_KINDS,
)
BUILD, PASS, ROUND = PHASES = ("layout building", "layout reducing", "layout joining")
LAYOUT_THREAD, TASK_THREAD = "hypercube-layout", "Executor task launch worker"
# Enough for every executor to hold several, however small the data.
SHARDS = 20
# As the engine chooses; reduced to the end; and then sent through a grid, however few rows survive.
STYLES = ({}, {"eager": "true"}, {"eager": "true", "workers": 16})


def schedule(seed, kinds, machines):
    """Each kind comes once in each phase before any comes again. Most outlast the cluster's patience."""
    dice = random.Random(seed)
    deck = list(itertools.product(kinds, PHASES))
    while True:
        for kind, phase in dice.sample(deck, len(deck)):
            outlasts_patience = catalogue.KINDS[kind].lingers and dice.random() < 2 / 3
            long = (30, 60) if kind in PEER_KINDS else (12, 20)
            seconds = dice.uniform(*long) if outlasts_patience else dice.uniform(1, 4)
            yield nemesis.Step(kind, dice.choice(machines), phase, seconds, dice.getrandbits(32))


class NightTraffic(Traffic):
    """One night after another, each on a new version and so with a new layout, which two lone clients use too."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._styles = itertools.cycle(STYLES)
        self._latest_night = None

    def _habits(self):
        return [self._run_night, self._follow_night, self._follow_night]

    def _run_night(self, dice):
        self._load(self.command_line, self.batches.later(next(self._numbers)))
        name = self._latest_night = f"night-{dice.getrandbits(32):08x}"
        others = dice.sample(sorted(workload.QUERIES), 2) + dice.sample(sorted(workload.COMPOUND), 2)
        names = sorted(workload.SELECTIVE) + sorted(workload.KIN) + others
        self._night(name, names, shards=SHARDS, cellMemory=self._memory(name), **next(self._styles))

    def _follow_night(self, dice):
        name, version = dice.choice(sorted(workload.SELECTIVE)), self._night_version()
        dice.choice((self.connect, self.connect, self.command_line)).query(name, version)
        self._stop.wait(1)

    def _night_version(self):
        with contextlib.suppress(OSError, ValueError):
            summary = self.recorder.folder / "results" / str(self._latest_night) / "night.json"
            return json.loads(summary.read_text())["version"]


class LayoutNemesis(nemesis.Nemesis):
    AIM_SECONDS = 60

    def _phases(self, since=0):
        """A gateway has a layout thread only while it builds. An executor's run both the build and the passes."""
        pids = [pid for machine in self.cluster.machines.values() for pid in machine.pids()]
        executors = processes.running_class(pids, "ExecutorBackend")
        gateways = [one["pid"] for one in self.cluster.latest.get("processes", []) if one["role"] == "gateway"]
        if processes.thread_states(filter(None, gateways), LAYOUT_THREAD):
            return [BUILD]
        if not any(one.kind == "night" and self._has_results(one) for one in self.recorder.in_flight()):
            return []
        threads = {PASS: LAYOUT_THREAD, ROUND: TASK_THREAD}
        return [phase for phase, name in threads.items() if "R" in processes.thread_states(executors, name)]

    def _has_results(self, night):
        return any((self.recorder.folder / "results" / night.sent["name"]).glob("[!._]*/[!._]*/_report.json"))
