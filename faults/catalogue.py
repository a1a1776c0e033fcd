"""Every fault. Each strikes, shows that it has struck, lasts for the `with` block, and is then undone."""

import contextlib
import dataclasses
import itertools
import os
import random
import threading

from clients.traffic import Traffic
from history import Fault
from lab import processes
from lab.cluster import Cluster
from lab.machine import Machine
from lab.network import CLIENTS
from lab.system import Missed, files, observe

DAEMONS = (
    "gateway",
    "gateway",
    "namenode",
    "namenode",
    "master",
    "zookeeper",
    "journal",
    "failover",
    "datanode",
    "worker",
)
# An executor takes the first of these that is free.
PEER_PORTS = "7250-7253"
KINDS = {}


@dataclasses.dataclass(frozen=True)
class Kind:
    strike: object
    needs: str | None
    # How often `strike` deals it. A fault of weight 0 needs a layout in use, and is left to `layouts`.
    weight: int
    # Whether it can outlast the cluster's patience without taking that long to set in.
    lingers: bool


@dataclasses.dataclass(frozen=True)
class Scene:
    """What a fault has to work with. `machine` is the victim, if it wants one."""

    cluster: Cluster
    traffic: Traffic
    dice: random.Random
    machine: Machine

    def blow(self, evidence, costs=None, victim=None):
        lost = "worker" if self.cluster.only_works(self.machine.name) else "machine"
        gateways = self.cluster.gateways_on(self.machine.name) if costs is None else []
        return Fault("", victim or self.machine.name, costs or lost, evidence, gateways=gateways)


def fault(needs=None, weight=1, lingers=True):
    def register(strike):
        KINDS[strike.__name__] = Kind(contextlib.contextmanager(strike), needs, weight, lingers)

    return register


@contextlib.contextmanager
def repeating(action, seconds):
    stop = threading.Event()

    def repeat():
        while not stop.wait(seconds):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@contextlib.contextmanager
def down(machine):
    killed = machine.kill()
    try:
        if not killed:
            raise Missed("the machine was down already")
        yield f"{len(killed)} processes are gone"
    finally:
        machine.start()


def executors(scene):
    return observe(lambda: scene.cluster.executors(scene.machine.name), "the machine ran no executor")


def daemon(scene):
    """A daemon of a random role, and the loss of it: the leader, or the gateway in use, where there is one."""
    role = scene.dice.choice(DAEMONS)
    candidates = scene.cluster.processes(role=role)
    in_use = scene.traffic.connect.gateway.partition(":")[0]
    first = [one for one in candidates if one["leader"] or role == "gateway" and one["address"] == in_use]
    if not candidates:
        raise Missed(f"no {role} was running")
    chosen = scene.dice.choice(first or candidates)
    gateways = scene.cluster.gateways_on(chosen["machine"]) if role == "gateway" else []
    costs = "worker" if role == "worker" else "machine"
    return chosen["pid"], Fault("", f"{chosen['machine']} {role}", costs, "", gateways=gateways)


@fault(weight=4, lingers=False)
def kill_executor(scene):
    yield scene.blow(f"process {processes.kill(executors(scene)[:1])} is gone", "worker")


@fault(weight=2)
def freeze_executor(scene):
    with processes.frozen(executors(scene)[:1]) as pids:
        yield scene.blow(f"process {pids} is stopped", "worker")


@fault(weight=3, lingers=False)
def kill_daemon(scene):
    pid, loss = daemon(scene)
    yield dataclasses.replace(loss, evidence=f"process {processes.kill([pid])} is gone")


@fault(weight=2)
def freeze_daemon(scene):
    pid, loss = daemon(scene)
    with processes.frozen([pid]):
        yield dataclasses.replace(loss, evidence=f"process {pid} is stopped")


@fault(weight=2)
def kill_machine(scene):
    with down(scene.machine) as evidence:
        scene.machine.disk.keep_copy()
        yield scene.blow(evidence)


@fault(weight=2)
def freeze_machine(scene):
    with processes.frozen(scene.machine.pids()) as pids:
        yield scene.blow(f"{len(pids)} processes are stopped")


@fault(lingers=False)
def restart_machine(scene):
    stopped = scene.machine.shut_down()
    scene.machine.start()
    yield scene.blow(f"{len(stopped)} processes have ended")


@fault()
def most_workers_gone(scene):
    names = scene.dice.sample(sorted(scene.cluster.machines), len(scene.cluster.machines) - 1)
    workers = [one["pid"] for one in scene.cluster.processes(role="worker") if one["machine"] in names]
    with processes.frozen(workers):
        killed = processes.kill([pid for name in names for pid in scene.cluster.executors(name)])
        if not killed:
            raise Missed("they ran no executor")
        yield scene.blow(
            f"{len(killed)} executors are gone, and {len(workers)} workers cannot start more", "more", " ".join(names)
        )


@fault(lingers=False)
def kill_client(scene):
    clients = scene.traffic.command_line
    request_id = scene.dice.choice(observe(lambda: sorted(clients.running), "no client was running"))
    if not clients.kill(request_id):
        raise Missed("the client had ended")
    yield scene.blow("it died of SIGKILL", "client", request_id)


@fault(lingers=False)
def wiped_disk(scene):
    with down(scene.machine):
        scene.machine.save_logs()
        yield scene.blow(f"{scene.machine.disk.wipe()} files are gone")


@fault(lingers=False)
def old_disk(scene):
    disk = scene.machine.disk
    with down(scene.machine):
        scene.machine.save_logs()
        blocks = set(disk.path.rglob("blk_*"))
        disk.restore_copy()
        yield scene.blow(f"{len(blocks - set(disk.path.rglob('blk_*')))} newer block files are gone")


@fault(needs="disk")
def full_disk(scene):
    disk = scene.machine.disk
    try:
        disk.fill()
        with repeating(disk.fill, 0.2):
            yield scene.blow("writes fail with ENOSPC")
    finally:
        disk.ballast.unlink()


@contextlib.contextmanager
def without_power(cluster, machines):
    """The machines fall silent at one instant, closing no connection, and forget all that they had not synced."""
    with contextlib.ExitStack() as dark:
        for machine in machines:
            dark.callback(machine.start)
        with processes.frozen([pid for machine in machines for pid in machine.pids()]):
            if "network" in cluster.abilities:
                dark.enter_context(
                    cluster.network.cut({link for one in machines for link in cluster.network.around(one.name)})
                )
            with contextlib.ExitStack() as disks:
                for machine in machines:
                    disks.enter_context(machine.disk.losing_power())
                killed = [pid for machine in machines for pid in machine.kill()]
        yield f"{len(killed)} processes are gone, and so is a write that was not synced"


@fault(needs="disk", weight=2)
def power_loss(scene):
    with without_power(scene.cluster, [scene.machine]) as evidence:
        yield scene.blow(evidence)


@fault(needs="disk", lingers=False)
def power_loss_everywhere(scene):
    with without_power(scene.cluster, list(scene.cluster.machines.values())) as evidence:
        yield scene.blow(evidence, "more", "every machine")


def flip(descriptor, fraction):
    """Inverts one byte; doing it again mends the file."""
    place = int(fraction * os.fstat(descriptor).st_size)
    os.pwrite(descriptor, bytes(byte ^ 0xFF for byte in os.pread(descriptor, 1, place)), place)


@fault()
def corrupt_blocks(scene):
    """The replicas that nobody has noticed are mended afterwards, or in time a block would have no good one left."""
    stored = [path for path in files(scene.machine.disk.path / "datanode", "blk_*[0-9]") if "finalized" in path.parts]
    with contextlib.ExitStack() as mend:
        flipped = 0
        for path in stored:
            with contextlib.suppress(FileNotFoundError):
                descriptor, fraction = mend.enter_context(open(path, "r+b")).fileno(), scene.dice.random()
                flip(descriptor, fraction)
                mend.callback(flip, descriptor, fraction)
                flipped += 1
        if not flipped:
            raise Missed("the machine stored no block")
        yield scene.blow(f"{flipped} HDFS replicas have a wrong byte")


@fault(weight=2, lingers=False)
def corrupt_shuffle(scene):
    """Spoils each shuffle file as soon as its mapper has written it."""
    spoilt = set()
    delete = scene.dice.random() < 0.3

    def spoil():
        for path in set(files(scene.machine.disk.path / "worker", "shuffle_*.data")) - spoilt:
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                path.unlink() if delete else flip(file.fileno(), scene.dice.random())
                spoilt.add(path)
        return len(spoilt)

    old = spoil()
    with repeating(spoil, 0.02):
        observe(lambda: len(spoilt) > old, "no shuffle file was written")
        yield scene.blow(f"{len(spoilt)} shuffle files {'are deleted' if delete else 'have a wrong byte'}", "more")


@contextlib.contextmanager
def dropping(rule):
    with rule as total:
        yield f"{observe(lambda: total('packets'), 'no packet was dropped')} packets dropped so far"


@fault(needs="network", weight=2)
def isolate_machine(scene):
    network = scene.cluster.network
    links = network.around(scene.machine.name)
    clients_reach_it = scene.dice.random() < 0.5
    with dropping(network.cut([link for link in links if not (clients_reach_it and CLIENTS in link)])) as evidence:
        yield scene.blow(evidence)


@fault(needs="network")
def partition(scene):
    """Two machines are cut off from the rest, or only from each other. The clients reach all."""
    pair = scene.dice.sample(sorted(scene.cluster.machines), 2)
    rest = [name for name in scene.cluster.machines if name not in pair]
    left, right = scene.dice.choice([(pair, rest), (pair[:1], pair[1:])])
    links = [*itertools.product(left, right), *itertools.product(right, left)]
    with dropping(scene.cluster.network.cut(links)) as evidence:
        yield scene.blow(evidence, "more", f"{' '.join(left)} | {' '.join(right)}")


@fault(needs="network", weight=0)
def cut_two_workers(scene):
    """Two machines that only work are cut off from each other."""
    workers = [name for name in sorted(scene.cluster.machines) if scene.cluster.only_works(name)]
    if len(workers) < 2:
        raise Missed("fewer than two machines only work")
    pair = scene.dice.sample(workers, 2)
    with dropping(scene.cluster.network.cut(list(itertools.permutations(pair)))) as evidence:
        yield scene.blow(evidence, "more", " | ".join(pair))


@fault(needs="network", weight=0)
def cut_peer_port(scene):
    """The machine's executors cannot exchange messages with any others, though Spark finds nothing wrong with them."""
    network = scene.cluster.network
    with dropping(network.cut(network.around(scene.machine.name), PEER_PORTS)) as evidence:
        yield scene.blow(evidence, "worker")


@fault(needs="network", weight=0)
def cut_peer_link(scene):
    """As `cut_peer_port`, but only between the machine and one other."""
    pair = [scene.machine.name, scene.dice.choice(sorted(set(scene.cluster.machines) - {scene.machine.name}))]
    with dropping(scene.cluster.network.cut(list(itertools.permutations(pair)), PEER_PORTS)) as evidence:
        yield scene.blow(evidence, "worker", " | ".join(pair))


@fault(needs="network")
def one_way_partition(scene):
    name, side = scene.machine.name, scene.dice.randrange(2)
    links = [link for link in scene.cluster.network.around(name) if link[side] == name and CLIENTS not in link]
    with dropping(scene.cluster.network.cut(links)) as evidence:
        yield scene.blow(evidence, victim=f"{name}, which is {('mute', 'deaf')[side]}")


@fault(needs="network")
def packet_loss(scene):
    network, percent = scene.cluster.network, scene.dice.choice((5, 15, 30))
    with dropping(network.lossy(network.around(scene.machine.name), percent)) as evidence:
        yield scene.blow(f"{percent}% loss: {evidence}")


@fault(needs="network")
def crawling_link(scene):
    megabits = scene.dice.choice((1, 8))
    with scene.cluster.network.throttled(scene.machine.name, megabits) as held:
        yield scene.blow(f"{megabits} Mbit/s: {observe(held, 'no packet had to wait')} packets held back so far")


@fault(needs="delay")
def delay(scene):
    network, name, millis = scene.cluster.network, scene.machine.name, scene.dice.choice((50, 200, 600))
    with network.delayed(name, millis):
        measured = observe(lambda: millis < (trip := network.round_trip_millis(name)) < 4 * millis and trip, "no delay")
        yield scene.blow(f"a round trip takes {measured:.0f} ms")


@fault(needs="clock")
def clock_skew(scene):
    """The clock jumps while the machine runs, and later jumps back."""
    seconds = scene.dice.choice((-86400, -3600, -40, 40, 3600, 86400))
    try:
        measured = scene.machine.set_clock(seconds)
        if abs(measured - seconds) > 5 or not processes.using_library(scene.machine.pids(), "clock.so"):
            raise Missed("the machine's clock did not move")
        yield scene.blow(f"its clock is {measured:+} s off")
    finally:
        scene.machine.set_clock(0)
