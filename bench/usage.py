"""What the machines did between two moments, from the folders that their monitors wrote."""

import csv
import sys
from pathlib import Path
from typing import Any

import monitor

SILENT_SECONDS = 5

Lines = list[dict[str, float]]
"""Of one machine's usage.csv."""


def summarise(folder: Path, start: float, end: float, queries: int) -> dict[str, Any]:
    """The record's `usage`, from every usage.csv below the folder. A worker is a machine that ran an executor."""
    machines = [lines for file in folder.rglob(monitor.FILE) if (lines := lines_between(file, start, end))]
    workers = [lines for lines in machines if any(line["executors"] for line in lines)]
    if not workers:
        sys.exit(f"No {monitor.FILE} below {folder} shows an executor during the night.")

    def least(name: str) -> int:
        return int(min(line[name] for lines in workers for line in lines))

    seconds = end - start
    core_seconds = sum(lines[0]["cores"] for lines in workers) * seconds
    executor_seconds = [total("executor_s", [lines]) for lines in workers]
    last_lines = [lines[-1]["time"] for lines in workers]
    sending_rates = [line["sent_kb"] / line["seconds"] for lines in machines for line in lines]
    return {
        "machines_measured": len(machines),
        "workers_lost_at_seconds": sorted(round(last - start) for last in last_lines if last < end - SILENT_SECONDS),
        "busy_fraction": round(total("executor_s", machines) / core_seconds, 3),
        "machine_busy_fraction": round(total("busy_s", workers) / core_seconds, 3),
        "stolen_fraction": round(total("stolen_s", workers) / core_seconds, 3),
        "cpu_seconds": {"all": round(total("busy_s", machines))}
        | {role: round(total(f"{role}_s", machines)) for role in monitor.ROLES},
        "executor_cpu_max_over_mean": round(max(executor_seconds) * len(workers) / sum(executor_seconds), 2),
        "driver_cpu_millis_per_query": round(1000 * total("gateway_s", machines) / max(queries, 1)),
        "network_bytes": round(1000 * total("sent_kb", machines)),
        "worker_sent_mb_per_second_mean": round(total("sent_kb", workers) / 1000 / len(workers) / seconds, 1),
        "sent_mb_per_second_max": round(max(sending_rates) / 1000, 1),
        "disk_written_bytes": round(1024 * total("written_kb", machines)),
        "worker_memory_available_mb_min": least("memory_available_mb"),
        "worker_data_free_mb_min": least("data_free_mb"),
        "worker_scratch_free_mb_min": least("scratch_free_mb"),
    }


def total(name: str, machines: list[Lines]) -> float:
    return sum(line[name] * line["overlap"] for lines in machines for line in lines)


def lines_between(file: Path, start: float, end: float) -> Lines:
    """Each line has the `overlap` of its interval with the period, as a fraction. A line cut short is left out."""
    lines = []
    for text in csv.DictReader(file.read_text().splitlines()):
        try:
            line = {name: float(value) for name, value in text.items()}
        except (TypeError, ValueError):
            continue
        overlap = min(end, line["time"]) - max(start, line["time"] - line["seconds"])
        if overlap > 0:
            lines.append(line | {"overlap": overlap / line["seconds"]})
    return lines
