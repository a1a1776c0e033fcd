"""Our side of the race: a night in JVMs that have run no user's query, over a store that has seen no night."""

import collections
import contextlib
import resource
import shutil
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import engine
from cpu_timeline import cpu_seconds

WALL, CPU = "wall", "CPU"
MOST_SECONDS_FOR_ARCHIVE = 120
FROM_NIGHT_JSON = {"layout": "layout_seconds", "Spark's tasks": "spark_tasks"}

Figures = dict[str, float]
"""Of one night, by name. All but the count of tasks are seconds."""


@dataclass(frozen=True)
class Shape:
    """A local cluster, or with no machines the embedded store. `cluster up` chooses what is None."""

    machines: int
    cores: str | None = None
    memory: str | None = None
    idle_seconds: int = 0
    """Between the cluster's start and the night's. A cluster warms itself up meanwhile, outside the night's clock."""

    def __str__(self) -> str:
        idle = f", idle for {self.idle_seconds} s" if self.idle_seconds else ""
        return f"{self.machines} machines{idle}" if self.machines else "embedded"


@contextlib.contextmanager
def fresh_copy(loaded: engine.Engine, shape: Shape) -> Iterator[engine.Engine]:
    """An engine over a copy of an embedded store. A cluster takes the copy over, so no load has warmed its JVMs."""
    home = loaded.place[1].with_name("copy")
    shutil.copytree(loaded.place[1], home)
    system = loaded.at(home)
    try:
        if shape.machines:
            start_as_usual(system, shape)
            time.sleep(shape.idle_seconds)
        yield system
    except SystemExit:
        keep_logs(home, loaded.log.with_name(f"logs-{time.strftime('%Y%m%d-%H%M%S')}"))
        raise
    finally:
        if shape.machines:
            system.run("cluster", "down")
        shutil.rmtree(home)


def keep_logs(home: Path, folder: Path) -> None:
    """Copies the daemons' and the executors' logs, since the home is about to be deleted."""
    for log in (*home.glob("machines/*/logs/*"), *home.glob("machines/**/worker/app-*/*/std*")):
        folder.mkdir(exist_ok=True)
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            shutil.copy(log, folder / "-".join(log.relative_to(home / "machines").parts))
    if folder.exists():
        print(f"The cluster's logs are in {folder}.")


def start_as_usual(system: engine.Engine, shape: Shape) -> None:
    """A build's first cluster makes the class archive from which all later ones start, so it is started twice."""
    build = subprocess.run([system.launcher, "--print-build"], stdout=subprocess.PIPE, text=True, check=True).stdout
    archive = Path(build.strip(), "spark-classes.jsa")
    if not archive.exists():
        system.start_cluster(shape)
        deadline = time.monotonic() + MOST_SECONDS_FOR_ARCHIVE
        while not archive.exists() and time.monotonic() < deadline:
            time.sleep(1)
        system.run("cluster", "down")
    system.start_cluster(shape)


def time_night(system: engine.Engine, shape: Shape, queries: Path, out: Path, limit: float | None) -> Figures:
    """From the command's start to its end. The CPU time is the kernel's, of the command and of all the cluster."""
    meter = ClusterMeter(system) if shape.machines else None
    start, epoch_start, cpu_start = time.monotonic(), time.time(), cpu_seconds_of_children()
    with system.limited_to(limit):
        night = system.run("night", queries, "--out", out)
    figures = {WALL: time.monotonic() - start, CPU: cpu_seconds_of_children() - cpu_start}
    if meter:
        used = meter.cpu_seconds_by_role()
        figures[CPU] += sum(used.values())
        figures |= {"executors' CPU": used["executor"], "gateway's CPU": used["gateway"]}
    first_result = min(query["completion_seconds"] for query in night["queries"])
    figures["first result"] = night["started_epoch_millis"] / 1000 - epoch_start + first_result
    return figures | {name: night[field] for name, field in FROM_NIGHT_JSON.items() if field in night}


class ClusterMeter:
    """The CPU time that a local cluster's processes have used since this was made."""

    def __init__(self, system: engine.Engine) -> None:
        processes = system.run("cluster", "status", "--wait")["processes"]
        self.processes = [process for process in processes if process["role"] != "archiver"]
        self.before = self._read()

    def cpu_seconds_by_role(self) -> dict[str, float]:
        return {role: used - self.before[role] for role, used in self._read().items()}

    def _read(self) -> dict[str, float]:
        used: dict[str, float] = collections.defaultdict(float)
        for process in self.processes:
            try:
                used[process["role"]] += cpu_seconds(Path(f"/proc/{process['pid']}"))
            except (FileNotFoundError, ProcessLookupError):
                raise SystemExit(f"The {process['role']} of {process['machine']} died during the night.") from None
        return used


def cpu_seconds_of_children() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime
