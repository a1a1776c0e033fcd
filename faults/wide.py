"""Faults at the moments of a wide job, on magnified nights. Importing this adds them to the catalogue.

Every executor gets a breakpoint, and the first to reach it is the victim. It is held there until the fault is in place.
"""

import contextlib
import dataclasses
import functools
import queue
import time
from collections.abc import Callable, Iterator

import aimed
import catalogue
import nemesis
from catalogue import Scene
from history import HANG_SECONDS, Fault
from lab import debugger, processes
from lab.system import Missed, observe

SETTINGS = (
    "spark.hypercube.magnify=2500",
    "spark.hypercube.directPeers=0",
    f"spark.executor.extraJavaOptions={debugger.AGENT}",
)
LAUNCH = "hypercube.spark.runtime.wide.Lanes.run"
MOMENTS = {
    "launch": LAUNCH,
    "tree_relay": "hypercube.core.exchange.CallRelay.passOn",
    "shuffle_reader": "hypercube.spark.exec.grid.ShuffleRelay.watch",
    "shuffle_relay": "hypercube.spark.exec.grid.TileRelay.forward",
    "broadcast_relay": "hypercube.spark.runtime.BroadcastRelay.serve",
    "second_copy": "org.apache.spark.storage.hypercube.BlockPeers.upload",
    "stored_rows": "org.apache.spark.storage.hypercube.StoredBlock.read",
}
PATIENCE_SECONDS = 90
# Long enough for the executor to be dismissed.
LASTING_SECONDS = (12, 20)


@dataclasses.dataclass(frozen=True)
class Arrival:
    """An executor that is held. `scene` is at its machine."""

    scene: Scene
    point: debugger.Breakpoint
    thread: str


class Ambush:
    """A breakpoint in every executor."""

    def __init__(self, scene: Scene, method: str, seconds: float = PATIENCE_SECONDS):
        self._arrivals: queue.Queue[tuple[debugger.Breakpoint, str]] = queue.Queue()
        self._deadline = time.time() + seconds
        self._scenes = {
            debugger.Breakpoint(scene.cluster.network.inside(name), pid, method, self._arrivals): aimed.at(scene, name)
            for name in scene.cluster.machines
            for pid in scene.cluster.executors(name)
        }

    def next(self, what: str) -> Arrival:
        try:
            point, thread = self._arrivals.get(timeout=max(0, self._deadline - time.time()))
        except queue.Empty:
            raise Missed(f"no executor {what}") from None
        return Arrival(self._scenes[point], point, thread)

    def await_readiness(self) -> None:
        observe(lambda: all(point.is_set for point in self._scenes), "a debugger did not attach", PATIENCE_SECONDS)

    def until(self, is_over: Callable[[], bool]) -> Iterator[Arrival]:
        while observe(lambda: is_over() or self._arrivals.qsize(), "nothing came", PATIENCE_SECONDS) and not is_over():
            yield self.next("came")

    def close(self, but: debugger.Breakpoint | None = None) -> None:
        for point in self._scenes.keys() - {but}:
            point.close()


@contextlib.contextmanager
def kill(held: Arrival) -> Iterator[str]:
    if not processes.kill([held.point.pid]):
        raise Missed("the executor had ended")
    yield "it was killed"


@contextlib.contextmanager
def freeze(held: Arrival) -> Iterator[str]:
    with processes.frozen([held.point.pid]):
        held.point.close()
        yield "it was stopped"


@contextlib.contextmanager
def cut(held: Arrival) -> Iterator[str]:
    network = held.scene.cluster.network
    with network.cut(network.around(held.scene.machine.name), catalogue.PEER_PORTS) as total:
        held.point.close()
        dropped = observe(lambda: total("packets"), "no packet was dropped")
        yield f"its peer port was cut off, with {dropped} packets dropped so far"


Blow = Callable[[Arrival], contextlib.AbstractContextManager[str]]


def at_moment(blow: Blow, method: str, scene: Scene, patience: float | None = None) -> Iterator[Fault]:
    """Every night has each moment. So one that never comes fails the run, or a renamed method would end its faults.

    A moment that need not come is given a patience in seconds, after which the fault has only missed.
    """
    with contextlib.closing(Ambush(scene, method, patience or HANG_SECONDS)) as ambush:
        try:
            held = ambush.next(f"entered {method}")
        except Missed as miss:
            if patience:
                raise
            raise RuntimeError(miss) from None
        ambush.close(but=held.point)
        with blow(held) as evidence:
            story = f"{held.thread} of process {held.point.pid} was in {method} when {evidence}"
            yield held.scene.blow(story, "worker")


def at_relaunch(blow: Blow, scene: Scene) -> Iterator[Fault]:
    """One executor dies at a launch. The blow falls on one that is given a job for the second time."""
    with contextlib.closing(Ambush(scene, LAUNCH)) as ambush:
        first = ambush.next("was given lanes")
        processes.kill([first.point.pid])
        given = set()
        while True:
            held = ambush.next("was given a job again")
            if held.point is not first.point:
                job = held.point.number("spec.id")
                if (held.point, job) in given:
                    break
                given.add((held.point, job))
                held.point.let_pass()
        ambush.close(but=held.point)
        with blow(held) as evidence:
            story = f"after a kill at a launch, process {held.point.pid} was given job {job} again when {evidence}"
            yield scene.blow(story, "more", f"{first.scene.machine.name} then {held.scene.machine.name}")


def register() -> Iterator[str]:
    for blow in (kill, freeze, cut):
        strikes = {moment: functools.partial(at_moment, blow, method) for moment, method in MOMENTS.items()}
        for moment, strike in (strikes | {"relaunch": functools.partial(at_relaunch, blow)}).items():
            name, needs = f"{blow.__name__}_at_{moment}", "network" if blow is cut else None
            catalogue.KINDS[name] = catalogue.Kind(contextlib.contextmanager(strike), needs, 0, blow is not kill)
            yield name


KINDS = tuple(register())


class WideNemesis(nemesis.Nemesis):
    """Each fault waits for its own moment, but none begins before a night has had a layout."""

    AIM_SECONDS = HANG_SECONDS

    def _phases(self, since: float = 0) -> list[str]:
        has_results = any((self.recorder.folder / "results").glob("night-*/[!._]*/[!._]*/_report.json"))
        return ["query joining"] if has_results else []
