"""Faults that take a whole rack of three away. Importing this adds them to the catalogue."""

import contextlib
import dataclasses
import itertools
import random
from collections.abc import Iterator

import layouts
import nemesis
from catalogue import Scene, down, dropping, fault, without_power
from history import Fault
from lab import processes
from lab.machine import Machine

KINDS = ("kill_rack", "rack_loses_power", "isolate_rack", "wipe_rack", "freeze_rack")
RACKS = "abc"
FEWEST_MACHINES = 2 * len(RACKS)
# Some outlast the half minute after which HDFS copies the rack's blocks anew.
SECONDS = (15, 45)


def deal(names: list[str]) -> dict[str, list[str]]:
    """Neighbours share a rack, so the first three machines would not do as coordinators."""
    ends = [len(names) * number // len(RACKS) for number in range(len(RACKS) + 1)]
    return {rack: names[first:end] for rack, (first, end) in zip(RACKS, itertools.pairwise(ends), strict=True)}


def settings(machines: int) -> list[str]:
    racks = deal([f"m{number}" for number in range(1, machines + 1)])
    return ["racks = " + "; ".join(f"{rack}: {' '.join(names)}" for rack, names in racks.items())]


def schedule(seed: int, kinds: list[str], machines: list[str]) -> Iterator[nemesis.Step]:
    """The kinds come in turn, and so do the racks, each of which has other leaders."""
    dice = random.Random(f"{seed}/racks")
    victims = [names[0] for names in deal(sorted(machines, key=lambda name: int(name[1:]))).values()]
    turns = zip(itertools.cycle(kinds), itertools.cycle(dice.sample(victims, len(victims))), strict=False)
    for step, (kind, victim) in zip(layouts.schedule(seed, kinds, machines), turns, strict=False):
        yield dataclasses.replace(step, kind=kind, machine=victim, seconds=dice.uniform(*SECONDS))


def rack_of(scene: Scene) -> list[Machine]:
    names = next(names for names in deal(list(scene.cluster.machines)).values() if scene.machine.name in names)
    return [scene.cluster.machines[name] for name in names]


def loss_of_rack(scene: Scene, evidence: str) -> Fault:
    names = [machine.name for machine in rack_of(scene)]
    gateways = [gateway for name in names for gateway in scene.cluster.gateways_on(name)]
    return Fault("", " ".join(names), "rack", evidence, gateways=gateways)


@fault(weight=0)
def kill_rack(scene: Scene) -> Iterator[Fault]:
    with contextlib.ExitStack() as stack:
        yield loss_of_rack(scene, ", ".join(stack.enter_context(down(machine)) for machine in rack_of(scene)))


@fault(weight=0)
def wipe_rack(scene: Scene) -> Iterator[Fault]:
    with contextlib.ExitStack() as stack:
        for machine in rack_of(scene):
            stack.enter_context(down(machine))
        for machine in rack_of(scene):
            machine.save_logs()
        yield loss_of_rack(scene, f"{sum(machine.disk.wipe() for machine in rack_of(scene))} files are gone")


@fault(weight=0)
def freeze_rack(scene: Scene) -> Iterator[Fault]:
    with processes.frozen([pid for machine in rack_of(scene) for pid in machine.pids()]) as pids:
        yield loss_of_rack(scene, f"{len(pids)} processes are stopped")


@fault(needs="disk", weight=0)
def rack_loses_power(scene: Scene) -> Iterator[Fault]:
    with without_power(scene.cluster, rack_of(scene)) as evidence:
        yield loss_of_rack(scene, evidence)


@fault(needs="network", weight=0)
def isolate_rack(scene: Scene) -> Iterator[Fault]:
    """Its uplink fails, so its machines still reach each other."""
    network, names = scene.cluster.network, {machine.name for machine in rack_of(scene)}
    links = {link for name in names for link in network.around(name) if not names.issuperset(link)}
    with dropping(network.cut(links)) as evidence:
        yield loss_of_rack(scene, evidence)
