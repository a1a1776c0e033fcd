"""The CPU time of each query of a night, against DuckDB's.

Much of a query's work is done by threads that all queries share, so no report can say what it was. Instead the night runs
its queries one at a time, and each is charged all that the embedded engine's process used meanwhile. That includes the
compiler and the collector, and for some query the layout.
"""

import bisect
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import night_folder

WORST_SHOWN = 5
FACTOR, SLACK_SECONDS = 5, 1


def measure(system, folder, record):
    """Runs the night, and gives the CPU seconds of each query by its name."""
    out = record.folder / "one-at-a-time"
    for result, sql in night_folder.read(folder).items():
        record.expect(out / result, sql)
    process = system.start("night", folder, "--out", out, "--parallel", 1)
    moments, used = [], []
    with ThreadPoolExecutor() as beside, contextlib.suppress(FileNotFoundError, ProcessLookupError):
        night = beside.submit(system.finish, process)
        while not night.done():
            used.append(cpu_seconds(process.pid))
            moments.append(time.time())
            time.sleep(0.02)

    def until(moment):
        return used[min(bisect.bisect_left(moments, moment), len(used) - 1)]

    def during(run):
        start = run["started_epoch_millis"] / 1000
        return until(start + run["seconds"]) - until(start)

    return {query["name"]: sum(map(during, query["runs"])) for query in night.result()["queries"]}


def compare(ours, folder, record):
    theirs = {str(name): record.answers.cost(sql).cpu_seconds for name, sql in night_folder.read(folder).items()}
    excess = {name: seconds / (FACTOR * theirs[name] + SLACK_SECONDS) for name, seconds in ours.items()}
    for name in sorted(excess, key=excess.get, reverse=True)[:WORST_SHOWN]:
        record.figure(f"CPU time of {name}: {ours[name]:.1f} s, DuckDB's {theirs[name]:.1f} s")
    over = sum(ratio > 1 for ratio in excess.values())
    record.figure(f"queries over {FACTOR} times DuckDB's CPU time plus {SLACK_SECONDS} s: {over} of {len(ours)}")
    record.ratio("CPU time of all / DuckDB's", [sum(ours.values())], [sum(theirs.values())])


def cpu_seconds(pid):
    user, kernel = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(kernel)) / os.sysconf("SC_CLK_TCK")
