"""Measures the parts of a standby's takeover. It is a benchmark, and has no limit to keep."""

import contextlib
import random
import re
import time
import urllib.request

import catalogue
import workload
from clients.connect import Session, call, in_background
from lab import processes
from lab.system import observe

LOSSES = ("kill_process", "freeze_process", "kill_machine", "freeze_machine", "isolate_machine")
SQL = workload.sql("watched")
WARM_QUERIES = 5
LONGEST_SECONDS = 120


def gauge(gateway, name):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{gateway['address']}:15003/metrics", timeout=LONGEST_SECONDS) as page:
        return int(re.search(rf"^hypercube_{name} (\d+)", page.read().decode(), re.M)[1])


def answer_times(gateway, count):
    """Runs the query that often in one session, and yields when each answer came."""
    spark = Session(f"{gateway['address']}:15002")
    for _ in range(count):
        call(spark, "run", sql=SQL)
        yield time.time()


def strike(cluster, loss, gateway):
    if loss == "kill_process":
        return contextlib.nullcontext(processes.kill([gateway["pid"]]))
    if loss == "freeze_process":
        return processes.frozen([gateway["pid"]])
    scene = catalogue.Scene(cluster, None, random.Random(0), cluster.machines[gateway["machine"]])
    return catalogue.KINDS[loss].strike(scene)


def measure(cluster, loss):
    cluster.wait_until_whole()
    gateways = cluster.processes(role="gateway")
    everywhere = len(cluster.machines)
    observe(lambda: any(gauge(one, "executors") == everywhere for one in gateways), "executors lack", LONGEST_SECONDS)
    standby, active = sorted(gateways, key=lambda one: gauge(one, "executors"))
    led = {one["role"] for one in cluster.processes(machine=active["machine"], leader=True)} - {"gateway"}
    *_, before, last = answer_times(active, WARM_QUERIES)

    def when(executors):
        observe(lambda: gauge(standby, "executors") >= executors, "no executor came", LONGEST_SECONDS)
        return time.time()

    with strike(cluster, loss, active):
        struck = time.time()
        answers = in_background(lambda: list(answer_times(standby, 2)))
        moments = [when(1), when(everywhere - loss.endswith("machine")), *answers.result()]
    columns = "".join(f"{moment - struck:10.1f}" for moment in moments)
    print(f"{loss:16}{columns}{last - before:12.1f}    {' '.join(sorted(led))}")


def report(cluster, losses):
    print(f"{'seconds until':16}{'executor':>10}{'all':>10}{'answer':>10}{'second':>10}{'warm query':>12}    its machine led")
    for loss in losses:
        measure(cluster, loss)
