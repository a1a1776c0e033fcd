"""Layered nights beside statements, under two faults at a time. Importing this adds its faults to the catalogue."""

import contextlib
import dataclasses
import itertools
import random
import re
import time
from collections.abc import Iterator

import aimed
import catalogue
import layered
import layouts
import mending
import nemesis
import rolling
import workload
from catalogue import Scene, fault
from history import HANG_SECONDS, Fault
from lab import processes
from lab.system import Missed, observe

KINDS = (
    "kill_executor",
    "freeze_executor",
    "isolate_machine",
    "cut_two_workers",
    "kill_while_mending",
    "kill_while_moving",
    "leave_and_join",
    "run_outside_the_file",
    "leave_storage_and_crash",
)
COMPANIONS = ("kill_executor", "kill_executor", "freeze_executor", "corrupt_shuffle")
# The other half are left alone, since the promises for one lost worker are the strictest.
COMPANION_CHANCE = 0.5


class ChangingNightTraffic(layered.LayeredTraffic):
    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        self._statements = itertools.cycle(rolling.STATEMENTS)

    def _habits(self) -> list:
        return [*super()._habits(), self._change]

    def _change(self, dice: random.Random) -> None:
        number, (table, statement) = next(self._numbers), next(self._statements)
        self._load(self.connect, workload.Change(f"change-{number}", table, statement.format(n=number)))
        self._stop.wait(dice.uniform(5, 15))


def schedule(seed: int, kinds: list[str], machines: list[str]) -> Iterator[nemesis.Step]:
    dice = random.Random(f"{seed}/companions")
    for step in layouts.schedule(seed, kinds, machines):
        other = dice.choice([name for name in machines if name != step.machine])
        second = dataclasses.replace(step, kind=dice.choice(COMPANIONS), machine=other, seed=dice.getrandbits(32))
        yield dataclasses.replace(step, companion=second) if dice.random() < COMPANION_CHANCE else step


@fault(weight=0, lingers=False)
def kill_while_moving(scene: Scene) -> Iterator[Fault]:
    """A second executor dies when the first one's successor begins to work on shards."""
    other = aimed.at(scene, scene.dice.choice(sorted(set(scene.cluster.machines) - {scene.machine.name})))
    with catalogue.KINDS["kill_executor"].strike(scene) as first:
        successor = observe(lambda: scene.cluster.executors(scene.machine.name), "no successor came", 60)
        deadline = time.time() + 2 * mending.PATIENCE_SECONDS
        while not processes.thread_states(successor, layouts.LAYOUT_THREAD):
            if time.time() > deadline:
                raise Missed("the successor got no shards")
            time.sleep(mending.LOOK_SECONDS)
        with catalogue.KINDS["kill_executor"].strike(other) as second:
            evidence = f"{first.evidence}, and as its successor got shards, {second.evidence}"
            victims = f"{first.victim} and {second.victim}"
            yield dataclasses.replace(first, victim=victims, costs="more", evidence=evidence)


@contextlib.contextmanager
def _last_worker(scene: Scene) -> Iterator[Scene]:
    """Aims at the last machine, which in the end is in the cluster's file again and starts with an empty disk."""
    cluster = scene.cluster
    scene = aimed.at(scene, list(cluster.machines)[-1])
    if not cluster.wait_until_whole() or not cluster.only_works(scene.machine.name):
        raise Missed("the last machine is no plain worker of a whole cluster")
    with_it = cluster.config.read_text()
    try:
        yield scene
    finally:
        cluster.config.write_text(with_it)
        if not scene.machine.running():
            scene.machine.start()


def _take_out_of_the_file(scene: Scene) -> None:
    config = scene.cluster.config
    config.write_text(re.sub(r"(?m)^((?:machines|addresses) = .*) \S+$", r"\1", config.read_text()))


def _wipe_once_whole(scene: Scene) -> Fault:
    observe(lambda: scene.cluster.status().get("whole"), "the smaller cluster is not whole", HANG_SECONDS)
    scene.machine.kill()
    scene.machine.save_logs()
    scene.machine.disk.wipe()
    return scene.blow("the cluster was whole without it", "worker")


@fault(weight=0, lingers=False)
def leave_and_join(scene: Scene) -> Iterator[Fault]:
    """The last worker is removed as docs/operating/cluster.md says, and a machine with an empty disk replaces it."""
    with _last_worker(scene) as last:
        last.machine.shut_down()
        observe(lambda: not re.search("in doubt|lack a copy", str(last.cluster.status())), "copies lack", HANG_SECONDS)
        _take_out_of_the_file(last)
        yield _wipe_once_whole(last)


@fault(weight=0, lingers=False)
def run_outside_the_file(scene: Scene) -> Iterator[Fault]:
    """The last worker runs on after it has left the file, until the status says to stop it."""
    with _last_worker(scene) as last:
        _take_out_of_the_file(last)
        observe(lambda: "stop its node" in str(last.cluster.status()), "nothing says to stop it", HANG_SECONDS)
        last.machine.shut_down()
        yield _wipe_once_whole(last)


@fault(weight=0, lingers=False)
def leave_storage_and_crash(scene: Scene) -> Iterator[Fault]:
    """The last worker leaves `storage`, and crashes and starts again before it has been drained."""
    with _last_worker(scene) as last:
        storage = [process["machine"] for process in last.cluster.processes(role="datanode")]
        staying = " ".join(name for name in storage if name != last.machine.name)
        last.machine.kill()
        last.cluster.config.write_text(f"{last.cluster.config.read_text()}storage = {staying}\n")
        last.machine.start()
        yield _wipe_once_whole(last)
