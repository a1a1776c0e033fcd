"""Detached nights that no client attends, and faults that are all aimed at the active gateway."""

import contextlib
import dataclasses
import itertools
import random
import time

import catalogue
import layouts
import nemesis
import workload
from clients.traffic import Traffic
from clients.unattended import NightFolder
from history import HANG_SECONDS
from lab.system import Missed, observe

KINDS = (
    "kill_gateway",
    "freeze_gateway",
    "kill_machine",
    "freeze_machine",
    "isolate_machine",
    "one_way_partition",
    "power_loss",
    "full_disk",
)
PHASES = ("night publishing", "night publishing", "night checking")
# A step of no length lasts until the night has been taken over, so that the old owner returns while another runs it.
UNTIL_TAKEOVER = 0


def schedule(seed, kinds, _):
    """One fault in four is short, and may be over before the gateway is deposed."""
    dice = random.Random(seed)
    while True:
        for kind in dice.sample(kinds, len(kinds)):
            seconds = dice.uniform(1, 8) if dice.random() < 0.25 else UNTIL_TAKEOVER
            yield nemesis.Step(kind, None, dice.choice(PHASES), seconds, dice.getrandbits(32))


class DetachedTraffic(Traffic):
    """One night after another. Loads go on beside them, so a night that changed its version would show it."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._styles = itertools.cycle(layouts.STYLES)
        self._folders = []

    def audit(self):
        for folder in self._folders:
            folder.collect()
        super().audit()

    def _habits(self):
        return [self._run_night, self._analyse, self._script]

    def _run_night(self, dice):
        self._load(self.command_line, self.batches.later(next(self._numbers)))
        name = f"night-{dice.getrandbits(32):08x}"
        # So many that a night outlasts the recovery from one fault, and meets the next.
        names = [*workload.SELECTIVE, *workload.KIN, *workload.QUERIES, *workload.COMPOUND]
        queries, settings = self._write_night(name, names), next(self._styles)
        folder = NightFolder(self.recorder, self.connect.gateways, name)
        self._folders.append(folder)

        def submit():
            deadline = time.time() + HANG_SECONDS
            while not (submission := self.command_line.detach(name, queries, folder.url, **settings)).complete:
                if time.time() > deadline:
                    raise TimeoutError(name)
                time.sleep(1)
            return submission.ended

        with self.recorder.request("night", folder.name, name=name, detached=True) as request:
            folder.watch(request, submit)


class GatewayNemesis(nemesis.Nemesis):
    AIM_SECONDS = 60

    def _episode(self, step):
        active = self.cluster.processes(role="gateway", leader=True)
        while not active and self.cluster.wait_until_whole():
            active = self.cluster.processes(role="gateway", leader=True)
        return bool(active) and super()._episode(dataclasses.replace(step, machine=active[0]["machine"]))

    @contextlib.contextmanager
    def _striking(self, step, faults):
        nights = [one for one in self.recorder.in_flight() if one.kind == "night" and one.reply.get("sightings")]
        before = [night.reply["sightings"][-1]["takeovers"] for night in nights]

        def is_taken_over():
            flying = self.recorder.in_flight()
            return all(one not in flying or one.reply["sightings"][-1]["takeovers"] > old for one, old in zip(nights, before))

        with super()._striking(step, faults):
            yield
            if step.seconds == UNTIL_TAKEOVER and catalogue.KINDS[step.kind].lingers:
                # If that never comes, the night has stood still for as long, and is recorded as a hang.
                with contextlib.suppress(Missed):
                    observe(is_taken_over, "the night was not taken over", HANG_SECONDS)
