"""Holds that whatever befalls the leading master costs no executor. A query would survive one, so no client can tell."""

import time

import workload
from clients.connect import Session, call
from lab import processes
from lab.system import observe

# Longer than a master waits for a worker, and than a supervisor waits for the master to know its worker.
OUTLASTS_PATIENCE_SECONDS = 13


def leader(cluster):
    cluster.wait_until_whole()
    return cluster.processes(role="master", leader=True)[0]


def freeze(cluster):
    """It wakes up deposed, and finds that it has not heard from any worker for too long."""
    with processes.frozen([leader(cluster)["pid"]]):
        time.sleep(OUTLASTS_PATIENCE_SECONDS)


def kill(cluster):
    """Its successor knows only the workers that ZooKeeper remembers."""
    processes.kill([leader(cluster)["pid"]])
    time.sleep(OUTLASTS_PATIENCE_SECONDS)


def keeps_executors(cluster):
    spark = Session(cluster.gateways()[0])

    def executors():
        call(spark, "run", sql=workload.sql("count"))
        return {name: cluster.executors(name) for name in cluster.machines}

    observe(lambda: all(executors().values()), "a machine has no executor", 120)
    kept = []
    for blow in (freeze, kill):
        before, deposed = executors(), leader(cluster)["machine"]
        blow(cluster)
        if leader(cluster)["machine"] == deposed:
            raise RuntimeError(f"{deposed} still leads")
        lost = [name for name, pids in executors().items() if pids != before[name]]
        print(f"{blow.__name__} the master on {deposed}: executors lost on {' '.join(lost) or 'no machine'}")
        kept.append(not lost)
    print(f"{kept.count(True)} passed, {kept.count(False)} failed")
    return all(kept)
