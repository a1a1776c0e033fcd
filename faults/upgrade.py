"""A cluster is upgraded from another checkout's build to this one's, under load. Importing this adds that fault."""

import os
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

import aimed
import nemesis
from catalogue import Scene, fault
from history import Fault
from lab.system import Missed

CHECKOUT = Path(__file__).resolve().parent.parent
KINDS = ("upgrade_in_turn",)


def install(checkout: Path, installation: Path) -> Path:
    """Adds the checkout's latest build, which the installation's launcher runs from then on, and returns it."""
    build = max(checkout.glob("target/dist/build-*/lib"), key=os.path.getmtime).parent
    archives, unfinished = installation / "target/archives", installation / "target/dist/unfinished"
    shutil.copytree(build, unfinished, ignore=shutil.ignore_patterns("*.jsa*"))
    os.utime(unfinished / "lib")
    archives.mkdir(exist_ok=True)
    for archive in checkout.glob("target/archives/*"):
        if not (archives / archive.name).exists():
            (archives / archive.name).symlink_to(archive)
    for name in ("jvm.options", "hypercube"):
        Path(shutil.copy(checkout / name, installation / "unfinished")).replace(installation / name)
    return unfinished.rename(unfinished.with_name(build.name))


def schedule(seed: int, kinds: Sequence[str], machines: Sequence[str]) -> Iterator[nemesis.Step]:
    """The first kind is the upgrade. Any others are dealt after it."""
    deal = aimed.schedule((20, 30))
    yield next(deal(seed, kinds[:1], machines))
    if kinds[1:]:
        yield from deal(seed, kinds[1:], machines)


def proof_of_upgrade(scene: Scene, build: Path) -> str:
    pids = [process["pid"] for process in scene.cluster.processes() if process["role"] != "executor"]
    if old := [pid for pid in pids if build.name not in Path(f"/proc/{pid}/maps").read_text() + command_of(pid)]:
        raise Missed(f"processes {old} do not run {build.name}")
    return f"{len(pids)} daemons run {build.name}"


def command_of(pid: int) -> str:
    return Path(f"/proc/{pid}/cmdline").read_text()


@fault(weight=0, lingers=False)
def upgrade_in_turn(scene: Scene) -> Iterator[Fault]:
    """As docs/operating/cluster.md says: the NameNodes' machines first. Each restart is also recorded as a fault."""
    build = install(CHECKOUT, scene.cluster.launcher.parent)
    namenodes = {process["machine"] for process in scene.cluster.processes(role="namenode")}
    aimed.restart_in_turn(scene, sorted(scene.cluster.machines, key=lambda name: name not in namenodes))
    yield scene.blow(proof_of_upgrade(scene, build), "client", "every machine")
