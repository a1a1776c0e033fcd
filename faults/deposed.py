"""Overlapping faults around a NameNode's failover, under loads, queries and expiry. Importing this adds them.

Each deposes the leader without telling it, and waits until a load that it cannot know of is acknowledged. Connections
to both NameNodes are then reset at random, so that their clients change from one to the other between any two calls.
"""

import contextlib
import functools
import random
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from pathlib import Path

import aimed
import retention
from catalogue import Scene, dropping, fault
from clients.connect import Connect
from history import Fault
from lab import processes
from lab.system import observe, run

KINDS = ("depose_namenode_in_safe_mode", "depose_busy_namenode", "depose_paused_namenode", "depose_isolated_namenode")
NAMENODE_PORT = 8020
LOAD_SECONDS = 120
# At each gateway.
LISTERS = 3


class ListingTraffic(retention.ExpiringTraffic):
    """Asks for the latest version often. Some older ones are kept, so that a stale answer can be read and shows."""

    keep = 8

    def _habits(self) -> list[Callable[[random.Random], None]]:
        listers = [functools.partial(self._list, gateway) for gateway in self.connect.gateways * LISTERS]
        return [self._append, self._script_load, self._expire, self._ask_latest, self._ask_held, *listers]

    def _list(self, gateway: str, dice: random.Random) -> None:
        """It stays with its gateway, since one that fails is the likeliest to be stale next."""
        Connect(self.recorder, [gateway], 0).versions()
        self._stop.wait(dice.uniform(0, 0.4))


def resetting(scene: Scene, senders: Iterable[str], namenode: str, percent: int) -> AbstractContextManager[object]:
    """Each packet that carries a call has that chance to reset its connection."""
    match = f"tcp dport {NAMENODE_PORT} tcp flags & psh == psh numgen random mod 100 <= {percent - 1}"
    return scene.cluster.network.watching([(sender, namenode) for sender in senders], match, "reject with tcp reset")


def await_load(scene: Scene) -> None:
    since, requests = time.time(), scene.traffic.recorder.requests
    observe(
        lambda: any(one.kind == "load" and one.began > since and one.complete for one in requests),
        "no load was acknowledged under a successor",
        LOAD_SECONDS,
    )


def depose(scene: Scene, condition: Callable[[Scene, int], AbstractContextManager[object]]) -> Iterator[Fault]:
    """The leader is in that condition while it is replaced. Every other time, a journal hangs afterwards."""
    leader = aimed.leading(scene, "namenode")
    scene = aimed.at(scene, leader["machine"])
    namenodes = [one["machine"] for one in scene.cluster.processes(role="namenode")]
    journal = scene.dice.choice(scene.cluster.processes(role="journal"))
    percent, journal_hangs = scene.dice.randint(10, 25), scene.dice.random() < 0.5
    with contextlib.ExitStack() as faults:
        with condition(scene, leader["pid"]):
            # Its own controller gives up the lead, and the other cannot ask it to step down.
            faults.enter_context(resetting(scene, namenodes, leader["machine"], 100))
            faults.enter_context(resetting(scene, scene.cluster.machines, leader["machine"], percent))
            await_load(scene)
        successor = next(name for name in namenodes if name != leader["machine"])
        evidence = faults.enter_context(dropping(resetting(scene, scene.cluster.machines, successor, percent)))
        if journal_hangs:
            faults.enter_context(processes.frozen([journal["pid"]]))
            evidence += f", and the journal of {journal['machine']} is stopped"
        yield scene.blow(f"a load was acknowledged without it, and {percent}% of calls are reset: {evidence}", "more")


def in_safe_mode(scene: Scene, pid: int) -> AbstractContextManager[object]:
    """As with a full disk, it journals nothing, and so no write tells it that it is deposed."""
    java = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").split("\0")[:-1]
    network, name = scene.cluster.network, scene.machine.name
    url = f"hdfs://{network.addresses[name]}:{NAMENODE_PORT}"
    run(*network.inside(name), *java, "org.apache.hadoop.hdfs.tools.DFSAdmin", "-fs", url, "-safemode", "enter")
    return contextlib.nullcontext()


@fault(needs="network", weight=0)
def depose_namenode_in_safe_mode(scene: Scene) -> Iterator[Fault]:
    yield from depose(scene, in_safe_mode)


@fault(needs="network", weight=0)
def depose_busy_namenode(scene: Scene) -> Iterator[Fault]:
    yield from depose(scene, lambda *_: contextlib.nullcontext())


@fault(needs="network", weight=0)
def depose_paused_namenode(scene: Scene) -> Iterator[Fault]:
    yield from depose(scene, lambda _, pid: processes.frozen([pid]))


@fault(needs="network", weight=0)
def depose_isolated_namenode(scene: Scene) -> Iterator[Fault]:
    yield from depose(scene, lambda leader, _: aimed.cut_off_from_the_cluster(leader))
