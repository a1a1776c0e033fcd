"""Nights over layouts with spare shards, and faults aimed at those. Importing this adds them to the catalogue.

The executors are slowed in turn, so that shards go to their deputies and back. That is no fault, and excuses nothing.
"""

import contextlib
import dataclasses
import functools
import itertools
import random
import re
import signal
import time
from collections.abc import Callable, Iterable, Iterator

import catalogue
import layered
import layouts
import nemesis
import wide
import workload
from catalogue import Scene, fault
from history import Fault
from lab import debugger, processes
from lab.cluster import Cluster
from lab.system import observe

SETTINGS = (
    "spark.hypercube.leastRowsForSpares=0",
    "spark.hypercube.directPeers=1",
    f"spark.executor.extraJavaOptions={debugger.AGENT}",
)
KINDS = ("kill_in_sending", "kill_in_keeping", "kill_one_holder", "kill_both_holders", "cut_one_holder", "let_return")
SENDING = "hypercube.spark.layout.LayoutMember.sendSpares"
KEEPING = "hypercube.spark.layout.LayoutMember.keepSpares"
TAKING_OVER = "hypercube.core.reduce.ShardReduction.takeOver"
# What a gateway logs of a night's layout. The standing one has another number of shards.
NEW_GENERATION = re.compile(rf"It kept (\d+) of {layouts.SHARDS} shards .*, shipped (\d+),")
LASTING_SECONDS = (12, 20)
TURN_SECONDS = 4
# Shorter than most passes, or those would run between two pauses.
RUNNING_SECONDS, PAUSED_SECONDS = 0.002, 0.008
# A layout in mapped files has no spares.
STYLES: tuple[dict, ...] = ({"eager": "true"}, {}, {"eager": "true", "workers": 16})
# With so few `stayRows` a NOT IN is split in two, and has another outline. The feed's queries have it.
NIGHT = sorted(name for name in workload.LAYERED | workload.SELECTIVE | workload.KIN if "unlisted" not in name)


class SpareTraffic(layered.LayeredTraffic):
    """Each night has layered, selective and covered queries. Lone ones also read what a feed has appended."""

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self._styles = itertools.cycle(STYLES)

    def _habits(self) -> list[Callable[[random.Random], None]]:
        return [self._run_night, self._follow_night, self._follow_feed]

    def _run_night(self, dice: random.Random) -> None:
        name = self._latest_night = f"night-{dice.getrandbits(32):08x}"
        self._night(name, NIGHT, shards=layouts.SHARDS, **layered.STAY, **next(self._styles))

    def _follow_feed(self, dice: random.Random) -> None:
        self._load(self.connect, self.batches.later(next(self._numbers)))
        for name in dice.sample(sorted(workload.SELECTIVE | workload.LAYERED), 3):
            self.connect.query(name, eager="true")
        self._stop.wait(10)


class SlowingNemesis(wide.WideNemesis):
    def run(self, steps: Iterable[nemesis.Step], count: int, seconds: float) -> None:
        turns = itertools.cycle(sorted(self.cluster.machines))
        with catalogue.repeating(lambda: slow_down(self.cluster.executors(next(turns))), 0.1):
            super().run(steps, count, seconds)


def slow_down(pids: list[int]) -> None:
    deadline = time.time() + TURN_SECONDS
    while time.time() < deadline and (pids := processes.send(pids, signal.SIGSTOP)):
        time.sleep(PAUSED_SECONDS)
        pids = processes.send(pids, signal.SIGCONT)
        time.sleep(RUNNING_SECONDS)


Effect = Callable[[str], bool]


def generation_that(holds: Callable[[int, int], bool]) -> Effect:
    """`holds` is given the numbers of the shards that were kept, and of those that were shipped."""
    return lambda line: bool((found := NEW_GENERATION.search(line)) and holds(int(found[1]), int(found[2])))


EFFECTS: dict[str, Effect] = {
    "all shards kept": generation_that(lambda kept, _: kept == layouts.SHARDS),
    "some shards built": generation_that(lambda kept, shipped: 0 < kept + shipped < layouts.SHARDS),
    "some shards shipped": generation_that(lambda _, shipped: shipped > 0),
    "spares sent": lambda line: "spare shards of" in line,
}


class GatewayLogs:
    """What the gateways log from now on."""

    def __init__(self, cluster: Cluster) -> None:
        logs = [log for machine in cluster.machines.values() for log in machine.disk.path.glob("logs/gateway.log")]
        self._starts = {log: log.stat().st_size for log in logs}

    def next(self, effect: str) -> str:
        """Waits for a line that shows the effect, after the one that was last found."""

        def find() -> str | None:
            for log, start in self._starts.items():
                for line in re.findall(rb".*\n", log.read_bytes()[start:]):
                    self._starts[log] += len(line)
                    if EFFECTS[effect](text := line.decode(errors="replace")):
                        return text.partition(": ")[2].partition(" rows")[0] + " rows"
            return None

        return observe(find, f"no gateway logged {effect}", wide.PATIENCE_SECONDS)


def followed_by(effects: Iterable[str], blow: wide.Blow, held: wide.Arrival) -> Iterator[str]:
    """The blow counts only once a gateway has logged all that it is meant to cause."""
    logs = GatewayLogs(held.scene.cluster)
    with blow(held) as evidence:
        yield f"{evidence}, and the gateway said: {'; '.join(map(logs.next, effects))}"


def at_takeover(scene: Scene, blow: wide.Blow, *effects: str) -> Iterator[Fault]:
    """The victim has just been handed a shard's live rows, so its layout is in use and has spares."""
    proven = contextlib.contextmanager(functools.partial(followed_by, effects, blow))
    return wide.at_moment(proven, TAKING_OVER, scene)


@contextlib.contextmanager
def kill_with_another(held: wide.Arrival) -> Iterator[str]:
    """Among few executors, each is the deputy of some shard of every other."""
    cluster = held.scene.cluster
    other = held.scene.dice.choice(sorted(set(cluster.machines) - {held.scene.machine.name}))
    yield f"processes {processes.kill([*cluster.executors(other), held.point.pid])} were killed"


@fault(weight=0, lingers=False)
def kill_in_sending(scene: Scene) -> Iterator[Fault]:
    """The others have begun to send their shards."""
    yield from wide.at_moment(wide.kill, SENDING, scene)


@fault(weight=0, lingers=False)
def kill_in_keeping(scene: Scene) -> Iterator[Fault]:
    """The others keep spares of which the gateway never learns."""
    yield from wide.at_moment(wide.kill, KEEPING, scene)


@fault(weight=0, lingers=False)
def kill_one_holder(scene: Scene) -> Iterator[Fault]:
    yield from at_takeover(scene, wide.kill, "all shards kept")


@fault(weight=0, lingers=False)
def kill_both_holders(scene: Scene) -> Iterator[Fault]:
    for loss in at_takeover(scene, kill_with_another, "some shards built"):
        yield dataclasses.replace(loss, costs="more")


@fault(needs="network", weight=0)
def cut_one_holder(scene: Scene) -> Iterator[Fault]:
    """It lives on, and comes back with the shards and spares of a generation that has ended."""
    yield from at_takeover(scene, wide.cut, "all shards kept")


@fault(weight=0, lingers=False)
def let_return(scene: Scene) -> Iterator[Fault]:
    """The victim's successor is given shards of its own, and then spares."""
    yield from at_takeover(scene, wide.kill, "some shards shipped", "spares sent")
