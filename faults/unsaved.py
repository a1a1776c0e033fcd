"""Faults at the moments when HDFS could lose a load that it has acknowledged. Importing this adds them.

Coordinators store no blocks here, as on a real cluster, since a journal's syncs would save a DataNode's files too.
"""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager

import aimed
import retention
from catalogue import Scene, down, dropping, fault, without_power
from deposed import NAMENODE_PORT, await_load
from history import Fault
from lab import processes
from lab.system import observe

KINDS = ("restart_datanodes_beside_deposed_namenode", "repeat_rename_and_crash", "break_closes_and_lose_power")
FEWEST_MACHINES = 6
JOURNAL_PORT, DATANODE_PORT = 8485, 9866
DATANODE_START_SECONDS = 15
# HDFS's client repeats a call after 5 s.
REPEAT_SECONDS = 7
# Where a call names its method, in bytes from the start of the TCP header. Other headers of varying length come first.
METHOD_OFFSETS = range(48, 200)
# The packet that closes a block is empty, and is sent alone. These are its lengths with and without the flag to sync.
CLOSING_PACKET = f"tcp dport {DATANODE_PORT} ip length {{ 83, 85 }}"


def settings(machines: int) -> list[str]:
    return [f"workers = m[4-{machines}]"]


class SparseTraffic(retention.ExpiringTraffic):
    """Nothing is written for a while after a load, since any later sync on a disk saves what the load left unsynced."""

    def _habits(self) -> list[Callable[[random.Random], None]]:
        return [self._append_and_rest, self._ask_latest]

    def _append_and_rest(self, dice: random.Random) -> None:
        self._append(dice)
        self._stop.wait(dice.uniform(2, 4))


def holding_calls(
    scene: Scene, links: list[tuple[str, str]], port: int, method: str
) -> AbstractContextManager[Callable[[str], int]]:
    """Drops each packet that carries a call of the method. TCP sends it again."""
    name = bytes([len(method)]) + method.encode()
    matches = [f"tcp dport {port} @th,{8 * offset},{8 * len(name)} 0x{name.hex()}" for offset in METHOD_OFFSETS]
    return scene.cluster.network.watching_any(links, matches, "drop")


def at_leader(scene: Scene) -> tuple[Scene, int, list[tuple[str, str]]]:
    """The scene at the leading NameNode, its process, and its links to the other machines' journals."""
    leader = aimed.leading(scene, "namenode")
    journals = {one["machine"] for one in scene.cluster.processes(role="journal")} - {leader["machine"]}
    return aimed.at(scene, leader["machine"]), leader["pid"], [(leader["machine"], name) for name in journals]


@fault(needs="network", weight=0)
def restart_datanodes_beside_deposed_namenode(scene: Scene) -> Iterator[Fault]:
    """They forget that there is a successor, and hear only the NameNode that does not know of its load."""
    scene, namenode, to_journals = at_leader(scene)
    cluster = scene.cluster
    successor = next(one["machine"] for one in cluster.processes(role="namenode") if one["pid"] != namenode)
    storage = [one["machine"] for one in cluster.processes(role="datanode")]

    def datanodes() -> list[int]:
        return [pid for name in storage for pid in processes.running_class(cluster.machines[name].pids(), ".DataNode")]

    with processes.frozen(scene.machine.pids()), cluster.network.cut(to_journals, JOURNAL_PORT):
        await_load(scene)
        with dropping(cluster.network.cut([(name, successor) for name in storage], NAMENODE_PORT)) as evidence:
            processes.kill(datanodes())
            observe(lambda: len(datanodes()) == len(storage), "the DataNodes did not return", 60)
            time.sleep(DATANODE_START_SECONDS)
            processes.send([namenode], signal.SIGCONT)
            yield scene.blow(f"a load was acknowledged without it, and all DataNodes restarted: {evidence}", "more")


@fault(needs="network", weight=0)
def repeat_rename_and_crash(scene: Scene) -> Iterator[Fault]:
    """A rename waits for the journals until it is repeated. They then confirm the lead, but get no change."""
    scene, _, to_journals = at_leader(scene)
    network, leader = scene.cluster.network, scene.machine.name
    to_leader = [(name, leader) for name in scene.cluster.machines]
    with contextlib.ExitStack() as faults:
        with contextlib.ExitStack() as outage:
            with holding_calls(scene, to_leader, NAMENODE_PORT, "rename2") as renames:
                observe(lambda: renames("packets"), "no rename came", 60)
                outage.enter_context(network.cut(to_journals, JOURNAL_PORT))
            changes = faults.enter_context(holding_calls(scene, to_journals, JOURNAL_PORT, "journal"))
            time.sleep(REPEAT_SECONDS)
        observe(lambda: changes("packets"), "no change was sent to the journals", 15)
        time.sleep(1)
        evidence = faults.enter_context(down(scene.machine))
        yield scene.blow(f"a rename waited for {REPEAT_SECONDS} s, a change was held back, and {evidence}", "more")


@fault(needs="disk", weight=0, lingers=False)
def break_closes_and_lose_power(scene: Scene) -> Iterator[Fault]:
    """Every block is closed by a recovery, and all machines lose power as soon as such a load is acknowledged."""
    cluster = scene.cluster
    cluster.wait_until_whole()
    links = [(sender, one["machine"]) for one in cluster.processes(role="datanode") for sender in cluster.machines]
    with dropping(cluster.network.watching(links, CLOSING_PACKET, "reject with tcp reset")) as resets:
        await_load(scene)
        with without_power(cluster, list(cluster.machines.values())) as evidence:
            yield scene.blow(f"closing {resets}; {evidence}", "more", "every machine")
