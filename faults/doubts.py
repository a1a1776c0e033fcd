"""Leaves keyless INSERTs in doubt, and sends them again as the errors advise. `checker/resent.py` judges."""

import contextlib
import functools
import importlib
import itertools
import re
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from checker import resent
from clients.connect import Session, call, in_background
from history import HANG_SECONDS, Fault, History, Recorder, Request
from lab import processes
from lab.cluster import Cluster
from lab.network import CLIENTS
from lab.system import Missed, observe

sys.path.append(str(Path(__file__).resolve().parents[1] / "packages" / "python"))

# A standby gives up on a call after this time.
SETTINGS = ("spark.hypercube.gateway.workerWait=30s", "gateway.memory=1g", "namenode.memory=512m")
WRITERS = 8
ELECTION_PORTS = "{ 2181, 2888, 3888, 7070, 7077 }"  # ZooKeeper, the supervisors and the masters
DEPOSED_SECONDS = 15
NAMED_KEY = re.compile(r"\[OUTCOME_UNKNOWN\].*key ?=>? ?'([\w-]+)'", re.DOTALL)
NOTHING_HAPPENED = re.compile(r"\[(\w+_UNAVAILABLE|TOO_FEW_WORKERS|LIMIT_REACHED|WORKERS_LOST|TABLE_CHANGED|FAILED)\]")

Send = Callable[[str, str | None], object]


def stock_client(gateway: str) -> Send:
    spark = Session(gateway)
    call(spark, "whoami")
    return lambda sql, key: call(spark, "change", sql=sql, key=key) if key else spark.sql(sql)


def driver(gateway: str) -> Send:
    cursor = importlib.import_module("hypercube").connect(f"hypercube://{gateway}").cursor()
    return lambda sql, key: cursor.execute(sql, key=key)


class Writers:
    """Each inserts numbers through the standby until one fails."""

    def __init__(self, cluster: Cluster, recorder: Recorder) -> None:
        self.cluster, self.recorder = cluster, recorder
        self._numbers = itertools.count()
        self._ask(cluster.gateways()[0], "CREATE TABLE numbers (n BIGINT)")

    def start(self, gateway: str) -> Callable[[], list[Request]]:
        """Returns once each has saved a row. The function waits for the request with which each has ended."""
        underway = threading.Semaphore(0)

        def write(client: Callable[[str], Send]) -> Request:
            send = client(gateway)
            while not self._insert(client, send, next(self._numbers)).complete:
                pass
            underway.release()
            while (request := self._insert(client, send, next(self._numbers))).complete:
                pass
            return request

        clients = (stock_client, driver) * (WRITERS // 2)
        ends = [in_background(functools.partial(write, client)) for client in clients]
        if not all(underway.acquire(timeout=HANG_SECONDS) for _ in ends):
            raise Missed("a writer saved nothing")
        return lambda: [end.result(HANG_SECONDS) for end in ends]

    def repeat(self, failed: Request, gateway: str) -> None:
        """A refusal is simply sent again, and a doubt with the key that it names. Any other error advises nothing."""
        client = driver if failed.client == driver.__name__ else stock_client
        key, deadline = None, time.time() + HANG_SECONDS
        while (failed.outcome == "refused" or failed.reply.get("key")) and time.time() < deadline:
            key = key or failed.reply.get("key")
            with contextlib.suppress(Exception):
                failed = self._insert(client, client(gateway), failed.sent["number"], key)

    def repeat_unless_there(self, failed: Request, gateway: str) -> None:
        """With no key. This is safe only at a gateway that has fenced the one which got the first copy."""
        number = failed.sent["number"]
        if not self._ask(gateway, f"SELECT n FROM numbers WHERE n = {number}"):
            self.repeat(self._insert(stock_client, stock_client(gateway), number), gateway)

    def read_all(self, gateway: str) -> None:
        with self.recorder.request("numbers", "harness") as request:
            request.reply = {"outcome": "complete", "rows": self._ask(gateway, "SELECT n FROM numbers")}

    def _insert(self, client: Callable[[str], Send], send: Send, number: int, key: str | None = None) -> Request:
        with self.recorder.request("insert", client.__name__, number=number, key=key) as request:
            try:
                send(f"INSERT INTO numbers VALUES ({number})", key)
                request.reply = {"outcome": "complete"}
            except Exception as error:
                named = NAMED_KEY.search(str(error))
                is_refused = NOTHING_HAPPENED.search(str(error)) and "[OUTCOME_UNKNOWN]" not in str(error)
                outcome = "refused" if is_refused else "unknown"
                request.reply = {"outcome": outcome, "key": named and named[1], "notes": str(error)[:2000]}
        return request

    @staticmethod
    def _ask(gateway: str, sql: str) -> list[int]:
        """Tries again while a gateway that has just taken over has no executors."""
        deadline = time.time() + HANG_SECONDS
        while True:
            try:
                return [row[0] for row in Session(gateway).sql(sql).collect()]
            except Exception:
                if time.time() > deadline:
                    raise
                time.sleep(1)


@contextlib.contextmanager
def depose(cluster: Cluster, active: dict, standby: dict) -> Iterator[dict]:
    """The old gateway reaches the store again some seconds before it can learn that it has been replaced."""
    links = cluster.network.around(active["machine"])
    with cluster.network.cut(links, ELECTION_PORTS):
        with cluster.network.cut(links):
            yield standby
        time.sleep(DEPOSED_SECONDS)


@contextlib.contextmanager
def cut_standby_off(cluster: Cluster, active: dict, standby: dict) -> Iterator[dict]:
    """Its clients still reach it, and their statements go on at the active gateway."""
    with cluster.network.cut([link for link in cluster.network.around(standby["machine"]) if CLIENTS not in link]):
        yield active


@contextlib.contextmanager
def reset_clients(cluster: Cluster, active: dict, standby: dict) -> Iterator[dict]:
    """They give up while their statements may still be running."""
    with cluster.network.watching([(CLIENTS, standby["machine"])], "tcp dport 15002", "reject with tcp reset"):
        yield active


@contextlib.contextmanager
def kill_active(cluster: Cluster, active: dict, standby: dict) -> Iterator[dict]:
    processes.kill([active["pid"]])
    yield standby


# Each yields the gateway that serves meanwhile.
BLOWS = {blow.__name__: blow for blow in (depose, cut_standby_off, reset_clients, kill_active)}


def each_row_is_saved_once(cluster: Cluster, recorder: Recorder, kinds: list[str]) -> bool:
    writers = Writers(cluster, recorder)

    def address(gateway: dict) -> str:
        return cluster.gateways_on(gateway["machine"])[0]

    for kind in kinds:
        active, standby = (cluster.processes(role="gateway", leader=leads)[0] for leads in (True, False))
        failures, struck = writers.start(address(standby)), time.time()
        with BLOWS[kind](cluster, active, standby) as serving:
            failed = failures()
            for place, request in enumerate(failed):
                looks = serving is standby and place >= WRITERS // 2
                (writers.repeat_unless_there if looks else writers.repeat)(request, address(serving))
        doubts = sum(bool(request.reply.get("key")) for request in failed)
        healed = time.time()
        observe(cluster.wait_until_whole, "the cluster is not whole again")
        evidence = f"{doubts} statements were left in doubt"
        victim = (standby if serving is active else active)["machine"]
        recorder.fault(Fault(kind, victim, "machine", evidence, [], struck, healed, time.time()))
        print(f"{kind}: {evidence}")
        if not doubts:
            raise Missed(f"{kind} left no statement in doubt: {[request.reply for request in failed]}")
    writers.read_all(cluster.gateways()[0])
    violations = list(resent.violations(History.read(recorder.folder)))
    print(*violations, f"{int(not violations)} passed, {int(bool(violations))} failed", sep="\n")
    return not violations
