"""A real local cluster, seen as its users see it: through ./hypercube and the stock Spark Connect client."""

import collections
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pyarrow
import pyarrow.parquet
from pyspark.sql import SparkSession
from pyspark.sql.connect.session import SparkSession as ConnectSession

LAUNCHER = Path(__file__).resolve().parents[4] / "hypercube"
TRIANGLES = """SELECT count(*) FROM edges x JOIN edges y ON x.dst = y.src
               JOIN edges z ON y.dst = z.src AND z.dst = x.src"""

# A session that is collected takes the locks of the client's pool of threads, and deadlocks a thread that holds one.
ConnectSession.__del__ = lambda session: None


def triangles(edges):
    copies = collections.Counter(edges)
    onward = collections.defaultdict(list)
    for src, dst in edges:
        onward[src].append(dst)
    return sum(copies[c, a] for a, b in edges for c in onward[b])


class LocalCluster:
    """Remembers what every acknowledged version must hold."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self.versions = {}
        self.dice = random.Random(1)

    def run(self, *words, check=True):
        command = [LAUNCHER, "cluster", *words, "--home", self.folder / "home", "--json"]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=900)
        assert done.returncode == 0 or not check, done.stdout
        return json.loads(done.stdout)

    def up(self, *words):
        status = self.run("up", *words)
        assert status["whole"], status["problems"]
        return status

    def processes(self, **wanted):
        return [process for process in self.run("status")["processes"] if wanted.items() <= process.items()]

    def disk(self, machine):
        return self.folder / "home" / "machines" / machine

    def send(self, number, processes):
        """Signals supervisors first, so that they mend nothing."""
        assert processes, "the fault did not strike"
        for process in sorted(processes, key=lambda process: process["role"] != "node"):
            try:
                os.kill(process["pid"], number)
            except ProcessLookupError:
                pass

    def kill(self, machine):
        self.send(signal.SIGKILL, self.processes(machine=machine))
        self.wait_until(lambda: not self.processes(machine=machine))

    def replace_disk(self, machine, by=None):
        shutil.rmtree(self.disk(machine))
        if by:
            shutil.copytree(by, self.disk(machine), symlinks=True)

    def copy_disk(self, machine):
        return shutil.copytree(self.disk(machine), self.folder / f"old-{machine}", symlinks=True)

    def wait_until(self, condition):
        deadline = time.monotonic() + 300
        while not condition():
            assert time.monotonic() < deadline, self.run("status")["problems"]
            time.sleep(0.2)

    def connect(self, gateway):
        return SparkSession.builder.remote(f"sc://{gateway['address']}:15002").create()

    def running_queries(self, gateway):
        connection = http.client.HTTPConnection(gateway["address"], 15003)
        with contextlib.closing(connection):
            connection.request("GET", "/metrics")
            return int(re.search(rb"^hypercube_queries_running (\d+)", connection.getresponse().read(), re.M)[1])

    def query(self, sql, *gateways):
        """Through ./hypercube, which prefers the first gateway if that holds executors."""
        url = "sc://" + ",".join(f"{gateway['address']}:15002" for gateway in gateways)
        command = [LAUNCHER, "query", sql, "--connect", url, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=900).stdout)

    @contextlib.contextmanager
    def session(self, avoiding=None):
        self.wait_until(lambda: self.run("status")["ready"])
        gateways = [one for one in self.processes(role="gateway", state="up") if one["machine"] != avoiding]
        spark = self.connect(gateways[-1])
        try:
            yield spark
        finally:
            spark.stop()

    def append(self, spark):
        """Loads one more version, and returns its number."""
        edges = [(self.dice.randrange(300), self.dice.randrange(300)) for _ in range(2000)]
        file = self.folder / f"edges-{len(self.versions)}.parquet"
        pyarrow.parquet.write_table(pyarrow.table(list(zip(*edges)), names=["src", "dst"]), file)
        load = "CALL load(tables => map('edges', array(:url)), append => :append)"
        version = spark.sql(load, {"url": file.as_uri(), "append": bool(self.versions)}).first().version
        self.versions[version] = self.versions.get(version - 1, []) + edges
        return version

    def read_every_version(self, spark):
        assert [row.version for row in spark.sql("CALL versions()").collect()] == list(self.versions)
        for version, edges in self.versions.items():
            spark.sql(f"SET spark.hypercube.version={version}")
            assert sorted(map(tuple, spark.table("edges").collect())) == sorted(edges), f"version {version}"
        assert spark.sql(TRIANGLES).first()[0] == triangles(edges)
