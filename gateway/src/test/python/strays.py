"""A stock client in mid-query, whose gateway forgets it: `unshare --net python strays.py FOLDER LOSS...`, as root.

The gateway's machine is a network namespace. Its power loss is the end of that namespace, after its cable has been pulled.
"""

import concurrent.futures
import json
import os
import pathlib
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request

from pyspark.sql.connect.client import DefaultChannelBuilder
from pyspark.sql.connect.client.retries import DefaultPolicy
from pyspark.sql.connect.session import SparkSession

CLIENT, GATEWAY = "10.0.0.1", "10.0.0.2"
FOLDER = pathlib.Path(sys.argv[1])
HANG_SECONDS = 90


def ip(*commands, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def wait_for(holds, what):
    for _ in range(1500):
        try:
            if holds():
                return
        except OSError:
            pass
        time.sleep(0.2)
    raise TimeoutError(what)


def connections(state, inside=()):
    return subprocess.check_output([*inside, "ss", "-Htno", "state", state, "( sport 15002 or dport 15002 )"], text=True)


def page(name):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{GATEWAY}:15003/{name}", timeout=2)


class Machine:
    def __init__(self):
        (FOLDER / "gateway.properties").write_text(f"""
            spark.master=local[2]
            spark.ui.enabled=false
            spark.connect.progress.reportInterval=0
            spark.hypercube.store={FOLDER}/store
            spark.hypercube.gateway.host={GATEWAY}
            spark.hypercube.gateway.secure=false
            spark.hypercube.gateway.callersFolder={FOLDER}/disk
            """)
        cable = f"ip link add eth0 address 02:00:00:00:00:02 type veth peer cable netns {os.getpid()}"
        boot = f'{cable} && ip address add {GATEWAY}/24 dev eth0 && ip link set eth0 up && ip link set lo up && exec "$@"'
        gateway = json.loads(os.environ["GATEWAY_COMMAND"]) + [FOLDER / "gateway.properties"]
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "sh", "-c", boot, "boot", *gateway],
            env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"},
        )
        self.inside = ["nsenter", "--net", "--target", str(self.process.pid)]
        wait_for(lambda: subprocess.run(["ip", "link", "show", "cable"], capture_output=True).stdout, "no cable")
        ip("link set cable master switch up")
        wait_for(lambda: page("ready"), "the gateway is not ready")

    def lose_power(self):
        ip("link delete cable")
        self.process.kill()
        self.process.wait()


def power_loss(machine):
    """So soon after the client came that the store has not heard of it."""
    machine.lose_power()
    shutil.rmtree(FOLDER / "store" / "callers", ignore_errors=True)
    return Machine


def power_loss_and_new_disk(machine):
    machine.lose_power()
    shutil.rmtree(FOLDER / "disk", ignore_errors=True)
    return Machine


def long_partition(machine):
    """Until the gateway has hung up, and its kernel has stopped saying so. That takes minutes, so CI leaves it out."""
    subprocess.run([*machine.inside, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries"], check=True)
    ip("link set cable nomaster")
    for state in ("established", "fin-wait-1"):
        wait_for(lambda: not connections(state, machine.inside), "the gateway keeps the connection")
    return lambda: ip("link set cable master switch") or machine


def is_silent():
    """Whether the client has sent nothing for 3 s, so that it has answered all that the query's start brought."""
    line = subprocess.check_output(["ss", "-Hti", "state", "established", "dport", "15002"], text=True)
    return min(map(int, re.findall(r"lastsnd:(\d+)", line)), default=0) >= 3000


def stranded_by(loss, machine):
    # A connection of its own: the last client's is still backing off.
    spark = SparkSession(DefaultChannelBuilder(f"sc://{GATEWAY}:15002", [("grpc.use_local_subchannel_pool", 1)]))
    spark.client.set_retry_policies([DefaultPolicy(max_retries=0)])
    spark.sql("SELECT 1").collect()
    endless, ended = spark.range(1 << 60).selectExpr("max(id)"), concurrent.futures.Future()

    def ask():
        try:
            ended.set_result(endless.collect())
        except Exception as error:
            ended.set_result(error)

    threading.Thread(target=ask, daemon=True).start()
    wait_for(lambda: b"hypercube_queries_running 0" not in page("metrics").read(), "the query has not begun")
    wait_for(is_silent, "the client goes on sending")
    mend = loss(machine)
    waiting = connections("established")
    assert waiting and "timer" not in waiting and not ended.done(), "the client would notice by itself"
    machine, start = mend(), time.time()
    print(f"{loss.__name__}: {type(ended.result(HANG_SECONDS)).__name__} after {time.time() - start:.1f} s", flush=True)
    assert "UNAVAILABLE" in str(ended.result())
    return machine, spark


if __name__ == "__main__":
    sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(1))
    ip("link set lo up", "link add switch address 02:00:00:00:00:01 up type bridge", f"address add {CLIENT}/24 dev switch")
    # A session that is collected would wait for its gateway.
    running, sessions = Machine(), []
    for name in sys.argv[2:]:
        running, session = stranded_by(globals()[name], running)
        sessions.append(session)
    os._exit(0)
