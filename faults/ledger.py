"""Holds the ledger against the bytes that the kernel saw leave the executors' shuffle port.

The ledger counts every copy, and the wire only those between machines: with N machines, about (N - 1) / N of them. So
the wire must agree with that share of the ledger, must not outgrow it when an executor dies and its cell is fetched
again, and must be idle until the estimate is out. The engine's other paths are held by all the bytes that it reports.
"""

import contextlib
import itertools
import json
import time

import workload
from catalogue import PEER_PORTS
from clients.connect import Session, call, in_background
from lab import processes
from lab.system import observe

SHUFFLE_PORT = 7210
# For headers and requests, and for where the mappers happened to run.
TOLERANCE = 1.1
# Where nearly all bytes are envelopes, whose size depends on how TCP times its acknowledgements.
SMALL_MESSAGES_TOLERANCE = 1.2
IDLE_SHARE = 0.01
ROUNDS = 3
# Those of the executors and of the driver.
BLOCK_PORTS = "{ 7210-7213, 7230-7233 }"
# The tasks' code, and their results for the driver, use the same ports.
DRIVER_BYTES = 3 << 20
SURVIVORS = """
    SELECT max(hash(t1.id, t1.second, t1.amount, t2.id, t2.second, t2.amount))
    FROM transfers t1 JOIN transfers t2 ON t2.src = t1.dst WHERE t1.amount >= 990 AND t2.amount >= 100"""
FEW_SURVIVORS = f"{SURVIVORS} AND t1.id % 100 = 0"
STAYING = "SELECT max(hash(t.id, a.region, a.batch)) FROM transfers t JOIN accounts a ON a.account = t.src"
OUTER = """
    SELECT max(hash(t1.id, t1.second, t2.second, t2.amount))
    FROM transfers t1 FULL JOIN transfers t2 ON t2.id = t1.id + 1"""
# Each has its query, its settings, and words of the report which show that it has taken that path.
OTHER_PATHS = {
    "a layout is built": (SURVIVORS, {"eager": "true"}, "'layout':"),
    "survivors, in a single cell": (SURVIVORS, {"eager": "true"}, "one task joins them all"),
    "a few survivors": (FEW_SURVIVORS, {"eager": "true"}, "one task joins them all"),
    "survivors, in a grid": (SURVIVORS, {"eager": "true", "workers": "16"}, "Semi-joins over the layout"),
    "the largest input in place": (STAYING, {"reduce": "false", "stayRows": "1000"}, "stays where it is"),
    "a join of Spark's": (OUTER, {"reduce": "false"}, "FULL OUTER JOIN"),
}


def settings(machines: int) -> list[str]:
    """The driver's commands are no part of `network_bytes`. The kernel could not tell them from the rest on a peer port."""
    return [f"spark.hypercube.directCommands = {machines}"]


def measure(cluster, spark, victim=None, after_bytes=0):
    """Runs one query on the idle cluster. Returns its report, the bytes on the wire, and those before its estimate."""
    executors = cluster.executors(victim) if victim else []
    name, early = f"ledger-{time.time_ns()}", 0
    with cluster.network.watching(
        list(itertools.permutations(cluster.machines, 2)), f"tcp sport {SHUFFLE_PORT}"
    ) as total:
        query = in_background(lambda: call(spark, "run", sql=workload.sql("triangle"), id=name))
        while not query.done():
            so_far = total("bytes")
            if call(spark, "status", id=name)[0].estimate:
                break
            early = so_far
        if victim:
            observe(lambda: total("bytes") >= after_bytes, "the cells were not fetched", 60)
            processes.kill(executors)
        return json.loads(query.result()[0].report), total("bytes"), early


def agrees_with_kernel(cluster):
    if "network" not in cluster.abilities:
        raise RuntimeError("counting bytes needs root, network namespaces and nftables")
    agreed = compare_grids(cluster) + compare_other_paths(cluster)
    print(f"{agreed.count(True)} passed, {agreed.count(False)} failed")
    return all(agreed)


def compare_grids(cluster):
    spark = Session(cluster.gateways()[0])
    remote_share = 1 - 1 / len(cluster.machines)
    agreed = []
    print(f"{'':16} rows/estimate  ledger bytes    wire bytes   wire/ledger  before estimate")
    for victim in [None, max(cluster.machines)] * ROUNDS:
        observe(lambda: all(map(cluster.executors, cluster.machines)), "a machine has no executor", 120)
        _, calm_wire, _ = measure(cluster, spark)
        report, wire, early = measure(cluster, spark, victim, after_bytes=0.75 * calm_wire)
        rows, counted = report["shuffled_rows"] / report["estimated_rows"], report["shuffled_bytes"]
        label = "executor killed" if victim else "no fault"
        print(f"{label:16}{rows:14.2f}{counted:14}{wire:14}{wire / counted:14.2f}{early:17}")
        # A dead executor's fetches count in full, so after a kill the ledger may be well above the wire.
        lowest = 0 if victim else remote_share / TOLERANCE
        agreed.append(lowest <= wire / counted <= remote_share * TOLERANCE and early <= IDLE_SHARE * counted)
    return agreed


def compare_other_paths(cluster):
    """Holds `network_bytes` against all that the executors exchange, on any of their ports and in either direction."""
    agreed = []
    print(f"\n{'':30} network_bytes  layout's port  blocks' ports")
    for path, (sql, settings, evidence) in OTHER_PATHS.items():
        observe(lambda: all(map(cluster.executors, cluster.machines)), "a machine has no executor", 120)
        spark = Session(cluster.gateways()[0])
        await_executors(cluster, spark)
        for name, value in settings.items():
            spark.conf.set(f"spark.hypercube.{name}", value)
        with counting(cluster, PEER_PORTS) as peer_bytes, counting(cluster, BLOCK_PORTS) as block_bytes:
            if settings.get("eager"):
                call(spark, "check", sql=sql, expect=True)
            report = json.loads(call(spark, "run", sql=sql)[0].report)
            counted, peers, blocks = report["network_bytes"], peer_bytes(), block_bytes()
        took_it = evidence in str(report)
        print(f"{path:30}{counted:14}{peers:15}{blocks:15}", "" if took_it else f"but no {evidence!r} in its report")
        # Broadcasts count once for gathering, and for every executor, even one that fetches no copy.
        tolerance = SMALL_MESSAGES_TOLERANCE if sql == FEW_SURVIVORS else TOLERANCE
        lowest = 0 if sql == STAYING else counted / tolerance
        highest = counted * tolerance
        agreed.append(took_it and peers <= highest and lowest <= peers + blocks <= highest + DRIVER_BYTES)
    return agreed


def await_executors(cluster, spark):
    """One that registers later is sent shards in the background, between two queries, and the second is charged."""
    machines = len(cluster.machines)
    observe(lambda: call(spark, "gateway")[0].executors == machines, "an executor has not registered", 120)


@contextlib.contextmanager
def counting(cluster, ports):
    """Yields a function that totals the bytes between machines, to or from these ports."""
    links, watching = list(itertools.permutations(cluster.machines, 2)), cluster.network.watching
    with watching(links, f"tcp sport {ports}") as served, watching(links, f"tcp dport {ports}") as pushed:
        yield lambda: served("bytes") + pushed("bytes")
