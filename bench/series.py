"""What each machine did in each second of a night, in a small file against which a design can be replayed.

The file is CSV, compressed by xz. It has a line for each machine and figure, and a column for each second since the
append's start. A cell is empty where the machine's monitor was silent. A machine's speed is busy / (busy + stolen).
"""

import csv
import lzma
import math
from collections.abc import Callable
from pathlib import Path

import monitor
from usage import Lines, lines_between

SUFFIX = "-series.csv.xz"

Figure = Callable[[dict[str, float]], float]
"""Of one line of a usage.csv."""


def percent_of_cores(*counters: str) -> Figure:
    return lambda line: 100 * sum(line[counter] for counter in counters) / (line["cores"] * line["seconds"])


FIGURES: dict[str, Figure] = {
    "busy_percent": percent_of_cores("busy_s"),
    "stolen_percent": percent_of_cores("stolen_s"),
    "engine_percent": percent_of_cores("executor_s", "gateway_s"),
    "collector_percent": percent_of_cores("collector_s"),
    "runnable_threads": lambda line: line["runnable"],
    "sent_mb": lambda line: line["sent_kb"] / 1000 / line["seconds"],
}


def write(file: Path, folder: Path, start: float, seconds: float) -> None:
    """Takes every usage.csv below the folder. A machine has the name of its monitor's folder."""
    length = math.ceil(seconds)
    with lzma.open(file, "wt", newline="") as out:
        table = csv.writer(out, lineterminator="\n")
        table.writerow(("machine", "figure", *range(length)))
        for source in sorted(folder.rglob(monitor.FILE)):
            lines = lines_between(source, start, start + length)
            for name, figure in FIGURES.items():
                try:
                    table.writerow((source.parent.name, name, *by_second(lines, figure, start, length)))
                except KeyError:
                    continue  # An older monitor wrote fewer columns.


def by_second(lines: Lines, figure: Figure, start: float, length: int) -> list[int | None]:
    """A second gets the mean of the lines that cover it, each weighted by how much of it they cover."""
    sums, covered = [0.0] * length, [0.0] * length
    for line in lines:
        last = line["time"] - start
        first = last - line["seconds"]
        for second in range(max(0, math.floor(first)), min(length, math.ceil(last))):
            overlap = min(last, second + 1) - max(first, second)
            sums[second] += overlap * figure(line)
            covered[second] += overlap
    return [round(total / weight) if weight else None for total, weight in zip(sums, covered, strict=True)]
