"""Every feature at once, under up to four faults at a time. Importing this adds its faults to the catalogue."""

import dataclasses
import functools
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence

import aimed
import feeding
import nemesis
import racks
import rolling
import saved_shards
import takeovers
import wide
import workload
from catalogue import Scene, fault
from clients.command_line import CommandLine
from clients.connect import Connect
from history import HANG_SECONDS, Fault, Request
from lab.cluster import Cluster
from lab.system import observe

SETTINGS = (*wide.SETTINGS, *saved_shards.SETTINGS)
KINDS = (
    *saved_shards.KINDS,
    *racks.KINDS,
    *"kill_in_merge kill_in_search freeze_in_search take_over_in_chain take_over_in_compaction".split(),
    *"kill_executor freeze_executor kill_two_executors cut_peer_link corrupt_shuffle".split(),
    *"kill_machine freeze_machine isolate_machine restart_machine wiped_disk old_disk power_loss partition".split(),
)
COMPANIONS = ("kill_executor", "kill_executor", "kill_executor", "freeze_executor", "freeze_executor", "kill_daemon")
AFTERSHOCKS = "kill_executor freeze_executor freeze_daemon freeze_machine isolate_machine packet_loss".split()
# How many companions and aftershocks a fault has. One that comes alone is held to the strictest promises.
COMPANY = ((0, 0), (0, 10), (1, 10), (1, 10), (2, 8), (3, 8))
LONE_LOSSES = ("kill_executor", "kill_executor", "freeze_executor")
LASTING_SECONDS = (3, 18)
PATIENCE_SECONDS = 40
MERGE = "hypercube.core.layout.ShardMerger.firstCopy"
SEARCH = "hypercube.spark.graph.Level.follow"
JOINS = ("watched", "listed", "union", "fed", "fee-0", "diamond-1", "rails-0", "habits-1", "star-0")


def until_complete(send: Callable[[], Request]) -> Request:
    deadline = time.time() + HANG_SECONDS
    while not (request := send()).complete and time.time() < deadline:
        time.sleep(1)
    return request


class CombinedTraffic(feeding.FeedTraffic):
    """A feed with statements, compactions, expiry and backups, beside named nights, a plain one, and lone queries."""

    def load_first(self) -> None:
        super().load_first()
        self._define(0)
        token = self.connect.add_user("bob")
        self._stranger = CommandLine(self.recorder, self.command_line.launcher, self.connect.gateways, token)
        self._named_night(random.Random(self.batches.seed), ["mules"])
        self._trespass()

    def _habits(self) -> list[Callable[[random.Random], None]]:
        writers = [self._append, self._change, self._redefine, self._roll_back, self._compact, self._back_up]
        askers = [functools.partial(self._ask, names) for names in (JOINS, sorted(workload.FEATURES))]
        return [*writers, self._keep_house, self._run_nights, *askers]

    def _append(self, dice: random.Random) -> None:
        super()._append(dice)
        self._stop.wait(2)

    def _change(self, dice: random.Random) -> None:
        super()._change(dice)
        self._stop.wait(dice.uniform(5, 15))

    def _compact(self, dice: random.Random) -> None:
        super()._compact(dice)
        self._stop.wait(dice.uniform(5, 15))

    def _back_up(self, dice: random.Random) -> None:
        super()._back_up(dice)
        self._stop.wait(120)

    def _redefine(self, dice: random.Random) -> None:
        self._stop.wait(dice.uniform(15, 30))
        self._define(dice.randrange(100))

    def _define(self, fee: int) -> None:
        name = workload.FUNCTION
        definition = f"CREATE OR REPLACE FUNCTION {name}(paid DECIMAL(12, 2)) RETURN paid + {fee}"
        table = f"CREATE OR REPLACE TABLE {name} AS SELECT {fee} AS fee"
        self._load(self.connect, workload.Change(f"define-{next(self._numbers)}", name, table, definition=definition))

    def _keep_house(self, dice: random.Random) -> None:
        self.connect.expire(self.keep)
        self.connect.read_latest(workload.CHAIN_SOURCE)
        self.connect.lay_out()
        self._stop.wait(dice.uniform(5, 15))

    def _ask(self, names: Sequence[str], dice: random.Random) -> None:
        client = self.command_line if dice.random() < 0.15 else self.connect
        client.query(dice.choice(names), eager=dice.choice((None, "true")))
        self._stop.wait(0.5)

    def _run_nights(self, dice: random.Random) -> None:
        """In turn, since the standing layout follows the store only between nights."""
        self._stop.wait(dice.uniform(5, 10))
        if dice.random() < 0.3:
            names = dice.sample(sorted(workload.SELECTIVE | workload.LAYERED | workload.FEATURES), 6)
            self._night(f"night-{dice.getrandbits(32):08x}", names, eager=dice.choice((None, "true")))
        else:
            self._named_night(dice, [*workload.CHAINED, *dice.sample(sorted(workload.FEATURES), 2)])
            self.connect.expire_nights(1)
            if dice.random() < 0.3:
                self._trespass()

    def _trespass(self) -> None:
        self._stranger.trespass(f"FROM results('{workload.CHAIN_SOURCE}')")

    def _named_night(self, dice: random.Random, names: list[str]) -> None:
        """Resumes the night until it is complete, and then copies its results to the record."""
        name, eager = f"named-{dice.getrandbits(32):08x}", dice.choice((None, "true"))
        queries = self.recorder.folder / "nights" / name
        (queries / workload.CHAIN_ANALYST).mkdir(parents=True)
        for query in [*names, *dice.sample(sorted(workload.SELECTIVE), 3)]:
            (queries / workload.CHAIN_ANALYST / f"{query}.sql").write_text(workload.sql(query))

        def start() -> Request:
            night = self.command_line.named_night(name, queries, eager=eager)
            statuses = until_complete(lambda: self.connect.list_results(name)).reply.get("statuses", {})
            published = {query: rows for query, (status, rows) in statuses.items() if status == "complete"}
            report = night.reply.get("report") or {}
            self.recorder.amend(night, summary=report if "queries" in report else None, published=published)
            return night

        published = list(until_complete(start).reply["published"])
        until_complete(lambda: self.connect.copy_results(name, published))


def restore(cluster: Cluster, traffic: CombinedTraffic) -> None:
    rolling.destroy_and_restore(cluster, traffic)
    reader = Connect(traffic.recorder, cluster.gateways(), 0, straying=0)
    reader.read_latest(workload.CHAIN_SOURCE, traffic.backup.name if traffic.backup else None)


def schedule(seed: int, kinds: list[str], machines: list[str]) -> Iterator[nemesis.Step]:
    """A step's companions join it one by one, each on another machine. Half the steps are followed by one lone loss."""
    dice = random.Random(f"{seed}/companions")

    def brief(choices: Sequence[str], machine: str) -> nemesis.Step:
        return nemesis.Step(dice.choice(choices), machine, "query joining", dice.uniform(1, 4), dice.getrandbits(32))

    company = itertools.chain.from_iterable(dice.sample(COMPANY, len(COMPANY)) for _ in itertools.count())
    steps = aimed.schedule(LASTING_SECONDS)(seed, kinds, machines)
    for step, (companions, aftershocks) in zip(steps, company, strict=False):
        companion = None
        for machine in dice.sample([name for name in machines if name != step.machine], companions):
            companion = dataclasses.replace(brief(COMPANIONS, machine), companion=companion)
        later = tuple(brief(AFTERSHOCKS, machine) for machine in dice.choices(machines, k=aftershocks))
        yield dataclasses.replace(step, companion=companion, aftershocks=later)
        if dice.random() < 0.5:
            yield brief(LONE_LOSSES, dice.choice(machines))


class CombinedNemesis(nemesis.Nemesis):
    """Some request is always in flight, so no fault waits long for a phase."""

    AIM_SECONDS = 2


@fault(weight=0, lingers=False)
def kill_in_merge(scene: Scene) -> Iterator[Fault]:
    yield from wide.at_moment(wide.kill, MERGE, scene, PATIENCE_SECONDS)


@fault(weight=0, lingers=False)
def kill_in_search(scene: Scene) -> Iterator[Fault]:
    yield from wide.at_moment(wide.kill, SEARCH, scene, PATIENCE_SECONDS)


@fault(weight=0)
def freeze_in_search(scene: Scene) -> Iterator[Fault]:
    yield from wide.at_moment(wide.freeze, SEARCH, scene, PATIENCE_SECONDS)


@fault(weight=0, lingers=False)
def take_over_in_chain(scene: Scene) -> Iterator[Fault]:
    """The gateway dies when a named night has published the first result of its chain, and not the last."""
    scene = takeovers.at_owner(scene)

    def unfinished() -> list[str]:
        time.sleep(0.3)
        for night in (one for one in scene.traffic.recorder.in_flight() if one.sent.get("is_named")):
            statuses = scene.traffic.connect.list_results(night.sent["name"]).reply.get("statuses", {})
            lacking = {query.partition("/")[2] for query, (status, _) in statuses.items() if status != "complete"}
            if "mules" not in lacking:
                return sorted(lacking & set(workload.CHAINED))
        return []

    readers = observe(unfinished, "no chain was under way", 2 * PATIENCE_SECONDS)
    yield scene.blow(f"{takeovers.kill_gateway(scene)} while {readers} had no result")


@fault(weight=0, lingers=False)
def take_over_in_compaction(scene: Scene) -> Iterator[Fault]:
    yield from takeovers.take_over_in(scene, "load", "compact")
