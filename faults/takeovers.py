"""Nights that lose their gateway, beside statements and expiry. Importing this adds its faults to the catalogue."""

import contextlib
import dataclasses
import random
import time
from collections.abc import Iterator

import aimed
import catalogue
import layouts
import nemesis
import overlapping
import workload
from catalogue import Scene, fault
from clients.command_line import CommandLine, setting
from clients.connect import in_background
from clients.detached_night import DetachedNight, has_ended
from history import HANG_SECONDS, Fault
from lab import processes
from lab.system import Missed, observe

KINDS = (
    "kill_owner",
    "lose_owners_machine",
    "fill_owners_disk",
    "isolate_busy_gateway",
    "wake_deposed_owner",
    "take_over_twice",
    "take_over_without_namenode",
    "take_over_in_statement",
    "take_over_in_expiry",
    "cancel_in_takeover",
    "revoke_in_takeover",
)
MACHINE_LOSSES = ("kill_machine", "freeze_machine", "isolate_machine", "power_loss", "restart_machine")
COMPANIONS = ("kill_executor", "freeze_executor")
COMPANION_CHANCE = 0.3
# ZooKeeper's, the masters' and the driver's: all by which a gateway could learn that it has been replaced.
NEWS_PORTS = "{ 2181, 7077, 7220-7223 }"
# Several times as long as a gateway takes to find a night whose log stands still.
AFTERMATH_SECONDS = 20


class DetachedTraffic(overlapping.ChangingNightTraffic):
    """One night that nobody follows, and one with a client, at all times."""

    def audit(self) -> None:
        """No night here has mapped files that others would have to displace."""
        layouts.NightTraffic.audit(self)

    def _habits(self) -> list:
        return [self._run_detached, self._run_attached, self._change, self._expire, self._ask]

    def _run_detached(self, dice: random.Random) -> None:
        self._load(self.command_line, self.batches.later(next(self._numbers)))
        names = dice.sample(sorted(workload.SELECTIVE), 10) + dice.sample(sorted(workload.LAYERED), 4)
        options = ["--parallel", "2", *setting(shards=layouts.SHARDS, eager=dice.choice((None, "true")))]
        DetachedNight(self, self.command_line, self._url(dice), names, options).run_unattended()

    def _run_attached(self, dice: random.Random) -> None:
        url = self._url(dice) if dice.random() < 0.5 else None
        names = dice.sample(sorted(workload.SELECTIVE), 6) + dice.sample(sorted(workload.QUERIES), 2)
        self._night(f"night-{dice.getrandbits(32):08x}", names, url)

    def _expire(self, dice: random.Random) -> None:
        self.connect.versions()
        self.connect.expire(1)
        self._stop.wait(dice.uniform(3, 8))

    def _ask(self, dice: random.Random) -> None:
        self.connect.query(dice.choice(("watched", "listed")))
        self._stop.wait(3)


def schedule(seed: int, kinds: list[str], machines: list[str]) -> Iterator[nemesis.Step]:
    dice = random.Random(f"{seed}/companions")
    for step in aimed.schedule((15, 25))(seed, kinds, machines):
        second = dataclasses.replace(step, kind=dice.choice(COMPANIONS), seed=dice.getrandbits(32))
        yield dataclasses.replace(step, companion=second) if dice.random() < COMPANION_CHANCE else step


def at_owner(scene: Scene) -> Scene:
    return aimed.at(scene, aimed.leading(scene, "gateway")["machine"])


def kill_gateway(scene: Scene) -> str:
    if not (killed := aimed.kill_gateway(scene)):
        raise Missed("its gateway was down already")
    return f"gateway {killed} is gone"


def long_night(scene: Scene, client: CommandLine | None = None, folder: str = "results") -> DetachedNight:
    """A detached night that has just begun, and runs one query at a time."""
    url = f"hdfs://hypercube/{folder}/long-{scene.dice.getrandbits(32):08x}"
    client = client or scene.traffic.command_line
    night = DetachedNight(scene.traffic, client, url, sorted(workload.SELECTIVE), ["--parallel", "1", "--no-share"])
    if not night.detach().complete:
        raise Missed("no night was accepted")
    return night


def analyst(scene: Scene, name: str) -> CommandLine:
    token = observe(lambda: scene.traffic.connect.add_user(name), "no analyst could be added")
    return CommandLine(scene.traffic.recorder, scene.cluster.launcher, scene.cluster.gateways(), token)


@fault(weight=0)
def kill_owner(scene: Scene) -> Iterator[Fault]:
    scene = at_owner(scene)
    yield scene.blow(kill_gateway(scene))


@fault(needs="network", weight=0)
def lose_owners_machine(scene: Scene) -> Iterator[Fault]:
    possible = [name for name in MACHINE_LOSSES if catalogue.KINDS[name].needs in scene.cluster.abilities | {None}]
    kind = scene.dice.choice(possible)
    with catalogue.KINDS[kind].strike(at_owner(scene)) as loss:
        yield dataclasses.replace(loss, evidence=f"{kind}: {loss.evidence}")


@fault(needs="disk", weight=0)
def fill_owners_disk(scene: Scene) -> Iterator[Fault]:
    with catalogue.KINDS["full_disk"].strike(at_owner(scene)) as loss:
        yield loss


@fault(needs="network", weight=0)
def wake_deposed_owner(scene: Scene) -> Iterator[Fault]:
    """Its machine is paused until the night is taken over. It wakes with the store in reach, and nobody to tell it."""
    scene = at_owner(scene)
    night, name, network = long_night(scene), scene.machine.name, scene.cluster.network
    supervisor, *daemons = scene.machine.pids()
    with processes.frozen([supervisor]), contextlib.ExitStack() as deaf:
        with processes.frozen(daemons):
            deaf.enter_context(network.cut([(name, name), *network.around(name)], NEWS_PORTS))
            taken = night.watch(lambda log: log.get("takeovers"))
        night.watch(has_ended, AFTERMATH_SECONDS)
        yield scene.blow(f"it woke {'after' if taken else 'without'} a takeover")
    night.watch(has_ended, 1) or night.cancel()


@fault(weight=0)
def take_over_twice(scene: Scene) -> Iterator[Fault]:
    """The successor dies too, while it takes the nights over or soon afterwards."""
    scene = at_owner(scene)
    standby = next(one["machine"] for one in scene.cluster.processes(role="gateway", leader=False))
    first, seconds = kill_gateway(scene), scene.dice.uniform(0.3, 6)
    time.sleep(seconds)
    evidence = f"{first}, and {seconds:.1f} s later {kill_gateway(aimed.at(scene, standby))}"
    yield scene.blow(evidence, "more", f"{scene.machine.name} then {standby}")


@fault(weight=0)
def take_over_without_namenode(scene: Scene) -> Iterator[Fault]:
    """The leading NameNode dies or freezes as the successor claims the nights."""
    scene = at_owner(scene)
    namenode = [one["pid"] for one in scene.cluster.processes(role="namenode", leader=True)]
    evidence, way = kill_gateway(scene), scene.dice.choice(("dies", "freezes"))
    time.sleep(scene.dice.uniform(0, 1))
    with processes.frozen(namenode):
        if way == "dies":
            processes.kill(namenode)
        yield scene.blow(f"{evidence}, and NameNode {namenode} {way}", "more")


def take_over_in(scene: Scene, kind: str, key: str = "") -> Iterator[Fault]:
    """`key` is how the request's key begins."""
    scene, since = at_owner(scene), time.time()

    def begun() -> list:
        flying = [one for one in scene.traffic.recorder.in_flight() if one.sent.get("key", "").startswith(key)]
        return [one for one in flying if (one.kind, one.client) == (kind, "pyspark") and one.began > since]

    request = observe(begun, f"no {kind} began", 60)[0]
    time.sleep(scene.dice.uniform(0.05, 0.4))
    yield scene.blow(f"{kill_gateway(scene)} just after {request.id} was sent")


@fault(weight=0)
def take_over_in_statement(scene: Scene) -> Iterator[Fault]:
    yield from take_over_in(scene, "load")


@fault(weight=0)
def take_over_in_expiry(scene: Scene) -> Iterator[Fault]:
    yield from take_over_in(scene, "expire")


@fault(weight=0, lingers=False)
def cancel_in_takeover(scene: Scene) -> Iterator[Fault]:
    """The cancellation reaches the successor before the night's follower does, whose laptop sleeps."""
    scene = at_owner(scene)
    night, clients = long_night(scene), scene.traffic.command_line
    follower = in_background(night.follow)
    night.watch(has_ended, AFTERMATH_SECONDS)
    with processes.frozen([one.pid for name, one in list(clients.running.items()) if name.startswith("follow")]):
        if has_ended(night.log):
            raise Missed("the night had ended")
        evidence = kill_gateway(scene)
        night.cancel()
    night.watch(lambda log: not has_ended(log), 2 * AFTERMATH_SECONDS)
    yield scene.blow(evidence)
    follower.result()


@fault(weight=0, lingers=False)
def revoke_in_takeover(scene: Scene) -> Iterator[Fault]:
    """Another analyst tries to follow and to cancel the night. Its submitter is revoked as its gateway is lost."""
    scene, user = at_owner(scene), f"ann{scene.dice.getrandbits(16)}"
    other = analyst(scene, "bob")
    night = long_night(scene, analyst(scene, user), f"hypercube/results/{user}")
    other.meddle(night.name, night.url, "--cancel")
    other.meddle(night.name, night.url, *night.words)
    evidence = kill_gateway(scene) if scene.dice.random() < 0.5 else None
    operator = scene.traffic.connect
    observe(lambda: operator.revoke_submitter(user, night.name).complete, "nobody was revoked", HANG_SECONDS)
    evidence = f"{evidence} before" if evidence else f"{kill_gateway(scene)} after"
    night.watch(has_ended)
    night.watch(lambda log: not has_ended(log), AFTERMATH_SECONDS)
    yield scene.blow(f"{evidence} the revocation")
