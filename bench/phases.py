"""Where a large run's time went: when the machines finished each phase, and what their cores did until then.

No machine reports the end of a phase, since most of its work comes in pieces that it cannot foresee. So a machine
counts as finished once its executor has used FINISHED of the CPU time that it used in the whole phase. Intervals in
which it used under WORKING of the cores do not count, since a waiting executor still answers and compiles.
"""

import itertools
import math
from pathlib import Path
from typing import Any

import monitor
from usage import Lines, lines_between, total

FINISHED = 0.95
WORKING = 0.1
MARKS = {"half": 0.5, "nine_tenths": 0.9, "last": 1.0}
LAST_MACHINES_SHOWN = 3


def of_night(folder: Path, facts: dict[str, Any], night: dict[str, Any]) -> dict[str, Any]:
    """The record's `phases`. Seconds count from the append's start."""
    start = facts["started_epoch_seconds"]
    lead = night["started_epoch_millis"] / 1000 - start
    results = [lead + query["completion_seconds"] for query in night["queries"] if query["status"] == "complete"]
    ends = {"append": facts["append_seconds"], "start": min(results, default=facts["seconds"])}
    ends["queries"] = facts["seconds"]
    periods = itertools.pairwise((0, *ends.values()))
    phases = {name: of_period(folder, start, *period) for name, period in zip(ends, periods, strict=True)}
    return phases | {"results": marks(results)}


def of_period(folder: Path, origin: float, start: float, end: float) -> dict[str, Any] | None:
    """None if no executor ran. A worker that was lost in the period is left out."""
    files = {file.parent.relative_to(folder).as_posix(): file for file in folder.rglob(monitor.FILE)}
    machines = {name: lines_between(file, origin + start, origin + end) for name, file in files.items()}
    workers = {
        name: lines
        for name, lines in machines.items()
        if total("executor_s", [lines]) and lines[-1]["time"] + lines[-1]["seconds"] >= origin + end
    }
    if not workers:
        return None
    finished = {name: min(end, finish_of(lines) - origin) for name, lines in workers.items()}
    times = marks(list(finished.values()))
    until_most = [lines_between(files[name], origin + start, origin + times["nine_tenths"]) for name in workers]
    last = sorted(finished, key=finished.__getitem__, reverse=True)[:LAST_MACHINES_SHOWN]
    mean_seconds = total("executor_s", list(workers.values())) / len(workers)
    mean_sent_mb = total("sent_kb", list(workers.values())) / len(workers) / 1000
    return {
        "from": round(start, 1),
        "to": round(end, 1),
        "machines_finished": times,
        "cores_until_nine_tenths": shares_of_cores(until_most),
        "gateway_cores": round(total("gateway_s", list(machines.values())) / (end - start), 1),
        "worker_sent_mb_per_second": round(mean_sent_mb / (end - start)),
        "last_machines": [
            {
                "work_over_mean": round(total("executor_s", [workers[name]]) / mean_seconds, 2),
                "stolen": shares_of_cores([workers[name]])["stolen"],
            }
            for name in last
        ],
    }


def finish_of(lines: Lines) -> float:
    def work(line: dict[str, float]) -> float:
        is_working = line["executor_s"] >= WORKING * line["cores"] * line["seconds"]
        return line["executor_s"] * line["overlap"] if is_working else 0

    used = list(itertools.accumulate(map(work, lines)))
    return next(line["time"] for line, so_far in zip(lines, used, strict=True) if so_far >= FINISHED * used[-1])


def marks(seconds: list[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    return {name: round(ordered[math.ceil(part * len(ordered)) - 1], 1) for name, part in MARKS.items() if ordered}


def shares_of_cores(machines: list[Lines]) -> dict[str, float]:
    """They add up to 1. `other_processes` has the kernel's and any tunnel's work on the network."""
    core_seconds = sum(line["cores"] * line["seconds"] * line["overlap"] for lines in machines for line in lines)
    used = {name: total(f"{name}_s", machines) for name in ("collector", "compiler", "datanode", "stolen", "disk_wait")}
    executors = total("executor_s", machines)
    used["computing"] = executors - used["collector"] - used["compiler"]
    used["other_processes"] = total("busy_s", machines) - executors - used["datanode"]
    used["idle"] = core_seconds - sum(used.values())
    return {name: round(seconds / (core_seconds or 1), 3) for name, seconds in used.items()}
