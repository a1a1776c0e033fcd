"""Measures how long short queries stand still when one machine is lost, and fails if that is longer than the documents allow."""

import contextlib
import itertools
import random
import statistics
import threading
import time
import uuid

import catalogue
import workload
from clients.connect import Session, call, in_background
from lab.system import observe

LOSSES = ("kill_machine", "freeze_machine", "isolate_machine")
# What each query mostly does, and whether the cluster stores its result.
ACTIVITIES = {
    "reads": (workload.sql("contents"), False),
    "small writes": ("SELECT * FROM limits", True),
    "large writes": ("SELECT * FROM transfers", True),
    "fetches": (workload.sql("triangle"), False),
    "broadcasts": (
        "SELECT /*+ BROADCAST(a) */ count(a.region) FROM transfers t LEFT JOIN accounts a ON a.account = t.src",
        False,
    ),
}
CLIENTS = 3
CALM_SECONDS = 4
# The machine stays away until every query that began this soon after its loss has ended.
WATCHED_SECONDS = 7
# By then, docs/reference/failures.md has every role of a lost machine given up or replaced.
LONGEST_STALL_SECONDS = 15


@contextlib.contextmanager
def querying(gateway, sql, stored):
    """Yields a growing list with the [start, end] of each query, and raises the error of any that fails."""
    spans, stop = [], threading.Event()

    def client():
        spark = Session(gateway)
        while not stop.is_set():
            out = {"out": f"hdfs://hypercube/results/{uuid.uuid4().hex}"} if stored else {}
            spans.append(span := [time.time(), None])
            try:
                call(spark, "run", sql=sql, **out)
            finally:
                span[1] = time.time()

    clients = [in_background(client) for _ in range(CLIENTS)]
    try:
        yield spans
    finally:
        stop.set()
    for one in clients:
        one.result()


def measure(scene, loss, activity):
    """Returns the usual seconds of a query before the loss, and the most that any took across it."""
    cluster = scene.cluster
    cluster.wait_until_whole()
    with querying(cluster.gateways()[0], *ACTIVITIES[activity]) as spans:
        observe(lambda: all(map(cluster.executors, cluster.machines)), "a machine has no executor", 120)
        warm = len(spans) + 2 * CLIENTS
        observe(lambda: len(spans) > warm, "no query ends", 120)
        time.sleep(CALM_SECONDS)
        struck = time.time()
        with catalogue.KINDS[loss].strike(scene):
            time.sleep(WATCHED_SECONDS)
            watched = list(spans)
            observe(lambda: all(end for _, end in watched), "a query waits for the machine's return", 120)
    calm = [end - start for start, end in watched if end < struck][-2 * CLIENTS :]
    return statistics.median(calm), max(end - start for start, end in watched if end >= struck)


def report(cluster, victim, losses, activities):
    scene = catalogue.Scene(cluster, None, random.Random(0), cluster.machines[victim])
    print(f"{'seconds':32}{'usual':>8}{'longest':>9}")
    stalls = []
    for loss, activity in itertools.product(losses, activities):
        usual, longest = measure(scene, loss, activity)
        print(f"{loss:18}{activity:14}{usual:8.1f}{longest:9.1f}    {time.strftime('%T')}")
        stalls.append(longest - usual)
    print(f"The longest stall was {max(stalls):.1f} s, and {LONGEST_STALL_SECONDS} s are allowed")
    return max(stalls) <= LONGEST_STALL_SECONDS
