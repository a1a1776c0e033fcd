"""A second loss while the shards of the first are built again. Importing this adds these faults to the catalogue."""

import dataclasses
import time
from collections.abc import Iterator

import aimed
import catalogue
import layouts
from catalogue import Scene, fault
from history import Fault
from lab import processes
from lab.system import Missed

KINDS = ("kill_while_mending", "freeze_while_mending")
PATIENCE_SECONDS = 20
# With few rows the shards are back in a fraction of a second.
LOOK_SECONDS = 0.002


def while_mending(scene: Scene, second_kind: str) -> Iterator[Fault]:
    """A gateway has a layout thread only while it builds, so the second fault waits for such a thread."""
    gateways = [one["pid"] for one in scene.cluster.latest["processes"] if one["role"] == "gateway" and one["pid"]]
    spared = aimed.at(scene, scene.dice.choice(sorted(set(scene.cluster.machines) - {scene.machine.name})))
    with catalogue.KINDS["kill_executor"].strike(scene) as first:
        deadline = time.time() + PATIENCE_SECONDS
        while not processes.thread_states(gateways, layouts.LAYOUT_THREAD):
            if time.time() > deadline:
                raise Missed("no layout was built after the first loss")
            time.sleep(LOOK_SECONDS)
        with catalogue.KINDS[second_kind].strike(spared) as second:
            if not processes.thread_states(gateways, layouts.LAYOUT_THREAD):
                raise Missed("the shards were back before the second fault struck")
            evidence = f"{first.evidence}, and while its shards were built again, {second.evidence}"
            victims = f"{first.victim} and {second.victim}"
            yield dataclasses.replace(first, victim=victims, costs="more", evidence=evidence)


@fault(weight=0, lingers=False)
def kill_while_mending(scene: Scene) -> Iterator[Fault]:
    yield from while_mending(scene, "kill_executor")


@fault(weight=0)
def freeze_while_mending(scene: Scene) -> Iterator[Fault]:
    yield from while_mending(scene, "freeze_executor")
