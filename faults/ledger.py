"""Holds the ledger against the bytes that the kernel saw leave the executors' shuffle port.

The ledger counts every copy, and the wire only those between machines: with N machines, about (N - 1) / N of them. So
the wire must agree with that share of the ledger, must not outgrow it when an executor dies and its cell is fetched
again, and must be idle until the estimate is out.
"""

import itertools
import json
import time

import workload
from clients.connect import Session, call, in_background
from lab import processes
from lab.system import observe

SHUFFLE_PORT = 7210
# For headers and requests, and for where the mappers happened to run.
TOLERANCE = 1.1
IDLE_SHARE = 0.01
ROUNDS = 3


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
    print(f"{agreed.count(True)} passed, {agreed.count(False)} failed")
    return all(agreed)
