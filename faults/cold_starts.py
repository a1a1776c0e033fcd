"""A coordinator's disk is old, empty or lagging, and all machines lose power. Importing this adds these to the catalogue.

Each fault takes one disk at most, and from a whole cluster, so docs/reference/guarantees.md lets none lose a load.
"""

import contextlib
import itertools
import random
import time

import nemesis
from catalogue import down, fault, without_power
from lab import processes
from lab.system import Missed, observe

COORDINATORS = 3
# Longer than the 20 s after which two coordinators start ZooKeeper without the third. Their journals wait for it.
LATE_SECONDS = 45
KINDS = (
    "cold_start_after_old_disk",
    "cold_start_while_catching_up",
    "cold_start_with_lost_disk",
    "cold_start_with_lagging_disk",
    "cold_start_with_lagging_and_late",
)


def schedule(seed, kinds, machines):
    """Each kind comes once on each coordinator before any comes again."""
    dice = random.Random(seed)
    deck = list(itertools.product(kinds, machines[:COORDINATORS]))
    while True:
        for kind, machine in dice.sample(deck, len(deck)):
            yield nemesis.Step(kind, machine, dice.choice(nemesis.PHASES), 1, dice.getrandbits(32))


def another_coordinator(scene):
    machines = scene.cluster.machines
    return machines[scene.dice.choice([name for name in sorted(machines)[:COORDINATORS] if name != scene.machine.name])]


def await_a_load(scene):
    """Until one that is sent from now on has been acknowledged."""
    now, requests = time.time(), scene.traffic.recorder.requests
    observe(lambda: any(one.kind == "load" and one.began > now and one.complete for one in requests), "no load came", 90)


def await_whole(scene):
    if not scene.cluster.wait_until_whole():
        raise Missed("the cluster did not become whole in between")


def lose_disk(machine, is_old):
    """Call it while the machine is down. Says what its disk is now."""
    machine.save_logs()
    machine.disk.restore_copy() if is_old else machine.disk.wipe()
    return "old" if is_old else "empty"


def blackout(scene, *but):
    return without_power(scene.cluster, [one for one in scene.cluster.machines.values() if one not in but])


@fault(needs="disk", weight=0, lingers=False)
def cold_start_after_old_disk(scene):
    """The old disk is from the very segment of the log in which another coordinator crashed."""
    other = another_coordinator(scene)
    with processes.frozen(scene.machine.pids()):
        scene.machine.disk.keep_copy()
        other.kill()
    await_whole(scene)
    with down(scene.machine):
        lose_disk(scene.machine, is_old=True)
    await_whole(scene)
    with blackout(scene) as evidence:
        yield scene.blow(f"{other.name} crashed, the disk went back to that moment, and later {evidence}", "more")


@fault(needs="disk", weight=0, lingers=False)
def cold_start_while_catching_up(scene):
    """The power goes soon after the machine has returned with an old or empty disk."""
    with down(scene.machine):
        disk = lose_disk(scene.machine, scene.dice.random() < 0.5)
    seconds = scene.dice.uniform(2, 20)
    time.sleep(seconds)
    with blackout(scene) as evidence:
        yield scene.blow(f"its disk was {disk}, and {seconds:.0f} s later {evidence}", "more")


@fault(needs="disk", weight=0, lingers=False)
def cold_start_with_lost_disk(scene):
    """When the power returns, the machine has an old or empty disk."""
    await_a_load(scene)
    with blackout(scene) as evidence:
        yield scene.blow(f"{evidence}; its disk is {lose_disk(scene.machine, scene.dice.random() < 0.5)}", "more")


@fault(needs="disk", weight=0, lingers=False)
def cold_start_with_lagging_disk(scene):
    """The machine has missed a load when the others lose power, and all start together."""
    with without_power(scene.cluster, [scene.machine]):
        await_a_load(scene)
        with blackout(scene, scene.machine) as evidence:
            yield scene.blow(f"it missed a load, and then {evidence}", "more")


@fault(needs="disk", weight=0, lingers=False)
def cold_start_with_lagging_and_late(scene):
    """As `cold_start_with_lagging_disk`, but one of the two that have the load starts late."""
    late = another_coordinator(scene)
    with contextlib.ExitStack() as lagging:
        lagging.enter_context(without_power(scene.cluster, [scene.machine]))
        await_a_load(scene)
        with without_power(scene.cluster, [late]):
            with blackout(scene, scene.machine, late) as evidence:
                pass
            lagging.close()
            time.sleep(LATE_SECONDS)
    yield scene.blow(f"it missed a load, then {evidence}, and {late.name} started {LATE_SECONDS} s late", "more")
