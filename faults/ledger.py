"""Holds the ledger against the bytes that the kernel saw leave the executors' shuffle port.

The ledger counts every copy, and the wire only those between machines: with N machines, about (N - 1) / N of them. So
the ledger of a query must never be below its wire, and it must rise with the wire when an executor dies and its cell
is fetched again.
"""

import itertools
import time

from clients.connect import Connect, in_background
from lab import processes
from lab.system import observe

SHUFFLE_PORT = 7210
# Headers, requests, and where the mappers happened to run.
TOLERANCE = 1.1
ROUNDS = 3


def measure(cluster, client, victim=None):
    """Runs one query on the idle cluster. Returns its report, and the bytes on the wire."""
    links = list(itertools.permutations(cluster.machines, 2))
    with cluster.network.watching(links, f"tcp sport {SHUFFLE_PORT}") as total:
        query = in_background(lambda: client.query("triangle"))
        if victim:
            executors = cluster.executors(victim)
            observe(lambda: any(one.phase == "joining" for one in client.recorder.in_flight()), "no join", seconds=60)
            time.sleep(0.3)
            processes.kill(executors)
        request = query.result()
        if not request.complete:
            raise RuntimeError(f"{request} failed: {request.reply}")
        return request.reply["report"], total("bytes")


def agrees_with_kernel(cluster, traffic):
    if "network" not in cluster.abilities:
        raise RuntimeError("counting bytes needs root, network namespaces and nftables")
    client = Connect(traffic.recorder, cluster.gateways(), seed=0, straying=0)
    remote_share = 1 - 1 / len(cluster.machines)
    measure(cluster, client)
    agreed = []
    print(f"{'':16}{'rows / estimate':>16}{'ledger bytes':>16}{'wire bytes':>16}{'wire / ledger':>16}")
    for victim in [None, max(cluster.machines)] * ROUNDS:
        report, wire = measure(cluster, client, victim)
        rows, counted = report["shuffled_rows"] / report["estimated_rows"], report["shuffled_bytes"]
        print(
            f"{'executor killed' if victim else 'no fault':16}{rows:16.2f}{counted:16}{wire:16}{wire / counted:16.2f}"
        )
        agreed.append(
            wire <= TOLERANCE * remote_share * counted and (victim or wire >= remote_share * counted / TOLERANCE)
        )
        cluster.wait_until_whole()
        observe(
            lambda: client.query("count").complete and all(map(cluster.executors, cluster.machines)), "no executor", 60
        )
    print(f"{sum(map(bool, agreed))} passed, {sum(not one for one in agreed)} failed")
    return all(agreed)
