"""Large uploads and downloads and nights to a URL, with faults that make `./hypercube` fail over or resume half-way.

Importing this adds the faults to the catalogue.
"""

import concurrent.futures
import contextlib
import math
import re
import time

import aimed
import workload
from catalogue import dropping, fault
from clients.traffic import Traffic
from lab import processes
from lab.network import CLIENTS
from lab.system import Missed, observe, run

KINDS = (
    "lose_downloading_gateway",
    "lose_uploading_gateway",
    "lose_reply",
    "lose_reply_and_every_gateway",
    "reset_before_reply",
    "kill_night",
    "cut_off_clients",
)
# More than one round trip carries, and less than half of the whole.
PART_BYTES = 9 << 20
SLOW_LINK = "limit rate over 6 mbytes/second"
# Longer than a client looks for a gateway.
UNREACHABLE_SECONDS = 40
CONNECTION = re.compile(r"([\d.]+)\]?:\d+ +users:.*?pid=(\d+).*\n(.*)")


class BulkyTraffic(Traffic):
    """Every load is through `./hypercube`, whose exit code must tell the truth about it."""

    def load_first(self):
        super().load_first()
        self._upload(None)

    def audit(self):
        super().audit()
        uploads = [version for batch, version in self._acknowledged if batch.tables == ("memos",)]
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda version: self.connect.query("digest", version), uploads))

    def _habits(self):
        return [self._append, self._upload, self._download, self._publish, self._run_night, self._analyse]

    def _append(self, dice):
        self._load(self.command_line, self.batches.later(next(self._numbers)))
        self._stop.wait(2)

    def _upload(self, dice):
        self._load(self.command_line, self.batches.bulky(next(self._numbers)))
        self._stop.wait(5)

    def _download(self, dice):
        self.command_line.query("memos")
        self._stop.wait(5)

    def _publish(self, dice):
        self.command_line.query(dice.choice(("digest", "banded", "listed")), url=self._url(dice))
        self._stop.wait(1)

    def _run_night(self, dice):
        """Two in three publish at a URL, and the third downloads a large result."""
        name = f"night-{dice.getrandbits(32):08x}"
        url = self._url(dice) if dice.random() < 2 / 3 else None
        self._night(name, dice.sample(sorted(workload.QUERIES), 3) + ["digest" if url else "memos"], url=url)


def part_way(scene, counter):
    """The machine to which a client's connection has carried a part of a large file, by that counter of the kernel's."""
    clients = {process.pid for process in list(scene.traffic.command_line.running.values())}
    machines = {address: name for name, address in scene.cluster.network.addresses.items()}
    for address, pid, counters in CONNECTION.findall(run("ss", "--tcp", "--numeric", "--processes", "--info")):
        carried = re.search(rf"{counter}:(\d+)", counters)
        if int(pid) in clients and carried and PART_BYTES < int(carried[1]) < 2 * PART_BYTES:
            return machines[address]
    return None


@contextlib.contextmanager
def gateway_lost(scene):
    """It dies, freezes, or is cut off from the clients and so goes on with their work."""
    name, way = scene.machine.name, scene.dice.choice(("dies", "freezes", "is cut off"))
    with contextlib.ExitStack() as loss:
        if way == "dies":
            aimed.kill_gateway(scene)
        elif way == "freezes":
            loss.enter_context(processes.frozen(processes.running_class(scene.machine.pids(), "GatewayServer")))
        else:
            loss.enter_context(dropping(scene.cluster.network.cut([(name, CLIENTS), (CLIENTS, name)])))
        yield way


def lose_gateway_part_way(scene, counter, links):
    """The links are slowed until then, so that the moment can be found."""
    with scene.cluster.network.watching(links, SLOW_LINK, "drop"):
        scene = aimed.at(scene, observe(lambda: part_way(scene, counter), "no large file was on its way", 90))
    with gateway_lost(scene) as way:
        yield scene.blow(f"its gateway {way} part of the way through a large file")


@fault(needs="network", weight=0)
def lose_downloading_gateway(scene):
    yield from lose_gateway_part_way(scene, "bytes_received", [(name, CLIENTS) for name in scene.cluster.machines])


@fault(needs="network", weight=0)
def lose_uploading_gateway(scene):
    yield from lose_gateway_part_way(scene, "bytes_acked", [(CLIENTS, name) for name in scene.cluster.machines])


@fault(needs="network", weight=0, lingers=False)
def lose_reply_and_every_gateway(scene):
    """A load takes effect, and its client reaches no gateway that could tell it so."""
    network = scene.cluster.network
    with aimed.unanswered_load(scene), network.cut(network.around(CLIENTS)):
        time.sleep(UNREACHABLE_SECONDS)
    yield scene.blow("a load was published, and its client was told by nobody", "more", "every gateway")


@fault(needs="network", weight=0, lingers=False)
def reset_before_reply(scene):
    """A load takes effect, and its client's connection is then reset, though the gateway lives."""
    with contextlib.ExitStack() as resetting:
        with aimed.unanswered_load(scene) as scene:
            link = [(CLIENTS, scene.machine.name)]
            rule = scene.cluster.network.watching(link, "ip protocol tcp", "reject with tcp reset")
            evidence = resetting.enter_context(dropping(rule))
        yield scene.blow(f"a load was published, and its client was reset: {evidence}")


@fault(weight=0, lingers=False)
def kill_night(scene):
    """Its client dies part of the way, judged by the last night's length, and the same command is run again."""
    part = scene.dice.uniform(0.4, 0.9)

    def night():
        nights = [one for one in scene.traffic.recorder.requests if one.kind == "night"]
        lengths = [one.ended - one.began for one in nights if one.complete]
        if lengths and nights[-1].ended == math.inf and time.time() - nights[-1].began > part * lengths[-1]:
            return nights[-1]
        return None

    victim = observe(night, "no night lasted that long", 120)
    if not scene.traffic.command_line.kill(victim.id):
        raise Missed("the night had ended")
    yield scene.blow("it died of SIGKILL", "client", victim.id)
