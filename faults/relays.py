"""Two faults at once in the executors' exchange. Importing this adds them to the catalogue.

With `spark.hypercube.directPeers=1` the executors relay for each other. Otherwise they only carry detours.
"""

import dataclasses
import time
from collections.abc import Iterator

import aimed
import catalogue
from catalogue import Scene, fault
from history import Fault

KINDS = ("kill_beside_cut_link", "freeze_beside_cut_link", "kill_beside_packet_loss", "kill_beside_frozen_executor")
# A message that has no receipt is sent again after 1.5 s, so the second fault meets the first retries.
SECONDS_BETWEEN = (1.0, 4.0)


def overlap(scene: Scene, first_kind: str, second_kind: str) -> Iterator[Fault]:
    """The second fault strikes a machine that the first has spared."""
    with catalogue.KINDS[first_kind].strike(scene) as first:
        spared = sorted(set(scene.cluster.machines) - set(first.victim.split()))
        time.sleep(scene.dice.uniform(*SECONDS_BETWEEN))
        with catalogue.KINDS[second_kind].strike(aimed.at(scene, scene.dice.choice(spared))) as second:
            victims, evidence = f"{first.victim} and {second.victim}", f"{first.evidence}, and {second.evidence}"
            yield dataclasses.replace(first, victim=victims, costs="more", evidence=evidence)


@fault(needs="network", weight=0)
def kill_beside_cut_link(scene: Scene) -> Iterator[Fault]:
    yield from overlap(scene, "cut_peer_link", "kill_executor")


@fault(needs="network", weight=0)
def freeze_beside_cut_link(scene: Scene) -> Iterator[Fault]:
    yield from overlap(scene, "cut_peer_link", "freeze_executor")


@fault(needs="network", weight=0)
def kill_beside_packet_loss(scene: Scene) -> Iterator[Fault]:
    yield from overlap(scene, "packet_loss", "kill_executor")


@fault(weight=0)
def kill_beside_frozen_executor(scene: Scene) -> Iterator[Fault]:
    yield from overlap(scene, "freeze_executor", "kill_executor")
