"""Some whole results of a large night, and their check against Spark's own operators and against DuckDB.

A run's folder has the night's results in `whole/night`, and in `whole/spark` what the same queries gave with the
extension off. Neither judge shares any code with the layout, the reduction, the grid or the vector operators.
"""

import collections
import random
import tempfile
from pathlib import Path
from typing import Any

import night_folder
from large_tables import LargeTables
from workloads import WORKLOADS

MOST_ROWS = 100_000


def choose_analysts(result_rows: dict[str, int], results: int) -> list[str]:
    """Analysts whose results are all small enough to carry away, drawn at random until they have so many."""
    rows_by_analyst = collections.defaultdict(list)
    for name, rows in sorted(result_rows.items()):
        rows_by_analyst[name.partition("/")[0]].append(rows)
    small = [analyst for analyst, rows in rows_by_analyst.items() if max(rows) <= MOST_ROWS]
    random.Random(1).shuffle(small)
    chosen: list[str] = []
    for analyst in small:
        if sum(len(rows_by_analyst[other]) for other in chosen) < results:
            chosen.append(analyst)
    return chosen


def results_in(folder: Path) -> list[Path]:
    """The published results below the folder, by their names in the night."""
    reports = (report.parent.relative_to(folder) for report in folder.glob("*/*/_report.json"))
    return sorted(name for name in reports if not any(part.startswith(("_", ".")) for part in name.parts))


def texts_of(facts: dict[str, Any]) -> dict[Path, str]:
    """The SQL of each query of the run's night."""
    with tempfile.TemporaryDirectory() as folder:
        WORKLOADS[facts["workload"]].write(Path(folder), facts["queries"], facts["query_seed"])
        return dict(night_folder.read(Path(folder)))


def check(folder: Path, facts: dict[str, Any], by_duckdb: int, work: Path, memory: str | None) -> dict[str, Any]:
    """DuckDB judges the first `by_duckdb` results that it can finish, and Spark's answers all that they can."""
    from answers import KeptAnswers, summarise

    tables = LargeTables(facts["workload"], facts["transfers"], facts["seed"], work)
    answers, texts, names = KeptAnswers(tables, memory, native=False), texts_of(facts), results_in(folder / "night")

    def digest(side: str, name: Path) -> Any:
        return summarise(answers.reader, f"read_parquet('{folder / side / name}/*.parquet')")

    by_spark = {name: digest("night", name) == digest("spark", name) for name in results_in(folder / "spark")}
    by_peer: dict[Path, bool] = {}
    for name in names:
        if len(by_peer) < by_duckdb and can_answer(answers, texts[name]):
            by_peer[name] = answers.check(texts[name], folder / "night" / name)
    return {
        "copied": len(names),
        "checked": len(by_spark | by_peer),
        "equal_to_spark": sum(by_spark.values()),
        "equal_to_duckdb": sum(by_peer.values()),
        "unchecked": [str(name) for name in names if name not in by_spark | by_peer],
        "wrong": [str(name) for name in names if not (by_spark.get(name, True) and by_peer.get(name, True))],
    }


def can_answer(answers: Any, sql: str) -> bool:
    try:
        answers.keep(sql)
    except SystemExit as out_of_memory:
        print(out_of_memory)
    return bool(answers.has(sql))
