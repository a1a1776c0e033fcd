"""Faults around the shards that executors save for their successors. Importing this adds them to the catalogue.

Each kills the active gateway, since only the next one's executors read those files.
"""

import contextlib
import dataclasses
import os
import random
import shutil
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import aimed
import catalogue
import takeovers
from catalogue import Scene, fault
from history import Fault
from lab import processes
from lab.machine import Machine
from lab.system import Missed, observe

KINDS = ("kill_in_attach", "damage_saved_shards", "put_back_old_shards")
SETTINGS = ("spark.hypercube.leastSavedRows=1",)
PATIENCE_SECONDS = 45


def folder_of(machine: Machine) -> Path:
    return machine.disk.path / "worker" / "layout"


def shard_files(machine: Machine) -> list[Path]:
    return sorted(folder_of(machine).glob("*of*.[0-9]"))


def all_shard_files(scene: Scene) -> list[Path]:
    return [file for machine in scene.cluster.machines.values() for file in shard_files(machine)]


def await_saved_shards(scene: Scene) -> list[Path]:
    return observe(lambda: all_shard_files(scene), "no shard was saved", PATIENCE_SECONDS)


@contextlib.contextmanager
def counting_reads(files: list[Path]) -> Iterator[Callable[[], int]]:
    """Goes by the time of access, and holds each file open because its reader may delete it."""
    with contextlib.ExitStack() as stack:
        descriptors = []
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                descriptors.append(stack.enter_context(open(file, "rb")).fileno())
                os.utime(descriptors[-1], (0, 1))
        yield lambda: sum(os.fstat(descriptor).st_atime > 0 for descriptor in descriptors)


def after_takeover(scene: Scene, harm: Callable[[], list[Path]], what: str) -> Iterator[Fault]:
    """The gateway is lost in any case, so the evidence says whether its successor came to read a harmed file."""
    scene = takeovers.at_owner(scene)
    evidence, harmed = takeovers.kill_gateway(scene), harm()
    with counting_reads(harmed) as reads:
        with contextlib.suppress(Missed):
            observe(reads, "none was read", PATIENCE_SECONDS)
        evidence += f", {len(harmed)} files are {what}, and {reads()} were read so far"
    yield scene.blow(evidence)


def damage(file: Path, others: list[Path], dice: random.Random) -> None:
    """A wrong byte, a torn end, zeros, or the sound bytes of another shard."""
    way, other, content = dice.randrange(4), dice.choice(others).read_bytes(), file.read_bytes()
    file.write_bytes((content, content[: dice.randrange(len(content) + 1)], bytes(len(content)), other)[way])
    if way == 0:
        with open(file, "r+b") as opened:
            catalogue.flip(opened.fileno(), dice.random())


@fault(weight=0, lingers=False)
def damage_saved_shards(scene: Scene) -> Iterator[Fault]:
    def harm() -> list[Path]:
        files = all_shard_files(scene)
        chosen = scene.dice.sample(files, (len(files) + 4) // 5)
        for file in chosen:
            with contextlib.suppress(FileNotFoundError):
                damage(file, files, scene.dice)
        return chosen

    await_saved_shards(scene)
    yield from after_takeover(scene, harm, "damaged")


@fault(weight=0, lingers=False)
def put_back_old_shards(scene: Scene) -> Iterator[Fault]:
    """All machines, or all but one, get the files of a layout that has since been replaced."""
    first = set(await_saved_shards(scene))
    machines = list(scene.cluster.machines.values())
    old = {}
    for machine in scene.dice.sample(machines, len(machines) - scene.dice.randrange(2)):
        for file in folder_of(machine).glob("*"):
            with contextlib.suppress(FileNotFoundError):
                old[file] = file.read_bytes()

    def harm() -> list[Path]:
        for folder in {file.parent for file in old}:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(exist_ok=True)
        for file, content in old.items():
            file.write_bytes(content)
        return [file for file in old if file in first]

    def names(files: Iterable[Path]) -> set[str]:
        return {file.name.partition(".")[0] for file in files}

    observe(lambda: names(all_shard_files(scene)) - names(first), "no later layout was saved", PATIENCE_SECONDS)
    yield from after_takeover(scene, harm, "old")


def open_if_read(pipe: Path) -> int | None:
    with contextlib.suppress(OSError):
        return os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
    return None


@contextlib.contextmanager
def as_pipes(files: list[Path]) -> Iterator[None]:
    """Whoever opens one of the files meanwhile waits for bytes that never come."""
    with contextlib.ExitStack() as stack:
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                stack.callback(file.rename(file.with_name(f"aside-{file.name}")).replace, file)
                os.mkfifo(file)
        yield


@fault(weight=0, lingers=False)
def kill_in_attach(scene: Scene) -> Iterator[Fault]:
    """An executor of the next gateway dies while it reads a saved shard."""
    await_saved_shards(scene)
    owner = takeovers.at_owner(scene)
    evidence = takeovers.kill_gateway(owner)
    victim = aimed.at(scene, max(scene.cluster.machines.values(), key=lambda one: len(shard_files(one))).name)
    files = shard_files(victim.machine)
    with as_pipes(files):
        try:
            writer = observe(lambda: next(filter(None, map(open_if_read, files)), None), "none", PATIENCE_SECONDS)
        except Missed:
            loss = owner.blow(f"{evidence}, and no saved shard was read")
        else:
            evidence += f", and {processes.kill(scene.cluster.executors(victim.machine.name))} died in an attach"
            loss = dataclasses.replace(owner.blow(evidence), costs="more")
            os.close(writer)
    yield loss
