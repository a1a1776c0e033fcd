"""The CPU time of each query of a night, against DuckDB's, and the operators that took it.

Much of a query's work is done by threads that all queries share, so no report can say what it was. Instead a night runs
the queries one at a time, and each is charged all that the embedded engine's process used meanwhile, the JIT compiler
and the collector included. Every query runs twice, with --no-share, and its second run counts.
"""

import collections
import json
from pathlib import Path
from typing import Any

import engine
from cpu_timeline import CpuTimeline
from record import Record

FACTOR, SLACK_SECONDS = 3, 1
OPERATORS_OF_A_QUERY, OPERATORS_OF_A_NIGHT = 4, 15
COPIES = ("a", "b")

Profile = dict[str, float]
"""CPU seconds by operator."""


def measure(system: engine.Engine, queries: dict[Path, str], folder: Path, record: Record) -> dict[Path, Profile]:
    """Runs the queries, and leaves their results and the JVM's flight recording in the folder."""
    for name, sql in queries.items():
        for copy in COPIES:
            file = folder / "queries" / "all" / copy / f"{name}.sql"
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_text(sql)
            record.expect(folder / "out" / "all" / copy / name, sql)
    timeline = CpuTimeline(folder / "night.jfr")
    timeline.record(system, "night", folder / "queries", "--out", folder / "out", "--parallel", 1, "--no-share")
    night = json.loads((folder / "out" / "night.json").read_text())
    last_runs = {query["name"]: query["runs"][-1] for query in night["queries"]}
    spans = {name: max(span_of(last_runs[f"all/{copy}/{name}"]) for copy in COPIES) for name in queries}
    return {name: timeline.between(*span) for name, span in spans.items()}


def span_of(run: dict[str, Any]) -> tuple[float, float]:
    start = run["started_epoch_millis"] / 1000
    return start, start + run["seconds"]


def compare(profiles: dict[Path, Profile], queries: dict[Path, str], record: Record) -> None:
    """Prints every query, first those that lose the most CPU time to DuckDB, and adds the totals to the record."""
    ours = {name: sum(profile.values()) for name, profile in profiles.items()}
    theirs = {name: record.answers.cost(sql).cpu_seconds for name, sql in queries.items()}
    over = {name for name in ours if ours[name] > FACTOR * theirs[name] + SLACK_SECONDS}
    width = max(len(str(name)) for name in ours)
    print(f"\n{'CPU seconds':{width}}    Ours  DuckDB  Ratio   Operators")
    for name in sorted(ours, key=lambda name: theirs[name] - ours[name]):
        figures = f"{ours[name]:7.2f} {theirs[name]:7.2f} {ours[name] / theirs[name]:6.1f}"
        mark = "!" if name in over else " "
        print(f"{name!s:{width}} {figures} {mark} {largest_shares([profiles[name]], OPERATORS_OF_A_QUERY)}")
    print(f"All: {largest_shares(list(profiles.values()), OPERATORS_OF_A_NIGHT)}")
    record.ratio("    CPU time / DuckDB's", [sum(ours.values())], [sum(theirs.values())])
    record.figure(f"    over {FACTOR} times DuckDB's CPU time plus {SLACK_SECONDS} s (!): {len(over)} of {len(ours)}")


def largest_shares(profiles: list[Profile], shown: int) -> str:
    total: Profile = collections.defaultdict(float)
    for profile in profiles:
        for operator, seconds in profile.items():
            total[operator] += seconds
    largest = sorted(total, key=lambda operator: -total[operator])[:shown]
    return ", ".join(f"{operator} {total[operator] / sum(total.values()):.0%}" for operator in largest)
