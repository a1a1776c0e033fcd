"""Strikes the cluster with one seeded fault after another, each aimed at a phase of a load or a query."""

import contextlib
import dataclasses
import itertools
import math
import random
import time

import catalogue
from history import HANG_SECONDS
from lab import processes
from lab.system import Missed, observe

PHASES = (
    "query surveying",
    "query packing",
    "query joining",
    "query joining",
    "load uploading",
    "load writing",
    "load acknowledged",
)
# Some faults are joined by a second one, which can cost time but no stored data.
COMPANIONS = ("kill_executor", "kill_daemon", "freeze_daemon", "freeze_executor", "kill_client", "corrupt_shuffle")
COMPANION_CHANCE = 0.3
LOSES_DATA = ("wiped_disk", "old_disk", "corrupt_blocks")


@dataclasses.dataclass(frozen=True)
class Step:
    kind: str
    machine: str
    phase: str
    seconds: float
    seed: int
    companion: "Step | None" = None
    # These strike one after another once it has been undone, while the cluster recovers.
    aftershocks: tuple = ()


def schedule(seed, kinds, machines):
    """The same seed gives the same steps. The kinds are dealt like cards, so that all come up early."""
    dice = random.Random(seed)
    deck = [kind for kind in kinds for _ in range(catalogue.KINDS[kind].weight)]

    def step(kind):
        outlasts_patience = catalogue.KINDS[kind].lingers and dice.random() < 0.5
        seconds = dice.uniform(12, 20) if outlasts_patience else dice.uniform(1, 4)
        return Step(kind, dice.choice(machines), dice.choice(PHASES), seconds, dice.getrandbits(32))

    while True:
        for kind in dice.sample(deck, len(deck)):
            first, second = step(kind), step(dice.choice(COMPANIONS))
            joined = dice.random() < COMPANION_CHANCE and second.kind in kinds
            yield dataclasses.replace(first, companion=second) if joined else first


class Nemesis:
    AIM_SECONDS = 10

    def __init__(self, cluster, traffic):
        self.cluster = cluster
        self.traffic = traffic
        self.recorder = traffic.recorder

    def keep_old_disks(self):
        for machine in self.cluster.machines.values():
            with processes.frozen(machine.pids()):
                machine.disk.keep_copy()

    def run(self, steps, count, seconds):
        """Stops early if the cluster does not recover."""
        deadline = time.time() + seconds
        for step in itertools.islice(steps, count):
            if time.time() > deadline or not self._episode(step):
                return

    def _episode(self, step):
        # The documents promise nothing for a second disk that is lost before the cluster is whole again.
        if step.kind in LOSES_DATA:
            self.cluster.wait_until_whole()
        calm_since = time.time()
        with contextlib.suppress(Missed):
            observe(lambda: step.phase in self._phases(calm_since), "the phase did not come", self.AIM_SECONDS)
        faults = []
        with contextlib.ExitStack() as holding:
            holding.enter_context(self._striking(step, faults))
            end, latest = time.time() + step.seconds, step
            while latest.companion:
                time.sleep(latest.seconds / 3)
                latest = latest.companion
                holding.enter_context(self._striking(latest, faults))
                end = max(end, time.time() + 1)
            time.sleep(max(0, end - time.time()))
        for aftershock in step.aftershocks:
            with self._striking(aftershock, faults):
                time.sleep(aftershock.seconds)
        recovered = self._recovery()
        for fault in faults:
            fault.recovered = recovered
            self.recorder.fault(fault)
            print(f"{fault}: {fault.evidence}; well again {recovered - fault.healed:.0f} s after it was undone")
        return recovered < math.inf

    @contextlib.contextmanager
    def _striking(self, step, faults):
        """A fault that misses is recorded too, since it may have done some harm; but without evidence."""
        scene = catalogue.Scene(
            self.cluster, self.traffic, random.Random(step.seed), self.cluster.machines[step.machine]
        )
        struck, phases = time.time(), self._phases()
        with contextlib.ExitStack() as stack:
            try:
                fault = stack.enter_context(catalogue.KINDS[step.kind].strike(scene))
            except Missed as miss:
                fault = scene.blow("", "more", f"{step.machine}, but {miss}")
            yield
        faults.append(dataclasses.replace(fault, kind=step.kind, phases=phases, struck=struck, healed=time.time()))

    def _phases(self, since=0):
        """Only a query that began after `since` counts: if that fails, one fault alone is to blame."""
        flying = [one for one in self.recorder.in_flight() if one.began >= since or one.kind == "load"]
        saved = [one for one in self.recorder.requests[-30:] if one.kind == "load" and one.complete]
        just_saved = any(time.time() - 0.5 < one.ended < math.inf for one in saved)
        return sorted({f"{one.kind} {one.phase}" for one in flying} | ({"load acknowledged"} if just_saved else set()))

    def _recovery(self):
        """When the cluster is whole, and has answered a query that was sent after the fault was undone."""
        healed = time.time()

        def answered():
            return any(one.kind == "query" and one.began > healed and one.complete for one in self.recorder.requests)

        with contextlib.suppress(Missed):
            if self.cluster.wait_until_whole() and observe(answered, "no answer", HANG_SECONDS):
                return time.time()
        print(f"The cluster did not recover: {self.cluster.latest.get('problems')}")
        return math.inf
