"""The engine's procedures as functions. They send only SQL, so they serve a session of Spark Connect too."""

import json
import os
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from pyspark.sql import DataFrame, SparkSession


@dataclass(frozen=True)
class Estimate:
    """A query's plan. `text` is for people, and `fields` is what `hypercube explain --json` gives."""

    estimated_rows: int
    text: str = field(repr=False)
    fields: dict[str, Any] = field(repr=False)

    def __str__(self) -> str:
        return self.text


@dataclass(frozen=True)
class NightQuery:
    name: str
    status: str
    result_rows: int | None
    error: str | None


@dataclass(frozen=True)
class Night:
    """How a night ended. `status` is "complete" only if every query's is, and `fields` is all of night.json."""

    status: str
    error: str | None
    seconds: float
    queries: list[NightQuery] = field(repr=False)
    fields: dict[str, Any] = field(repr=False)


def explain(spark: SparkSession, sql: str) -> Estimate:
    """Plans a query, and tells how many rows its joins will shuffle. No row moves."""
    answer = spark.sql("CALL explain(:sql)", {"sql": sql}).collect()[0]
    fields = json.loads(answer["estimate"])
    return Estimate(fields["estimated_rows"], answer["text"], fields)


def night(
    spark: SparkSession,
    queries: Mapping[str, str] | str | os.PathLike[str],
    out: str | os.PathLike[str] | None = None,
    *,
    name: str | None = None,
    deadline: str | None = None,
    parallel: int | None = None,
) -> Night:
    """Runs queries over one state of each table. With the same `out` or `name` again, it runs what is missing.

    A query that fails stops no other and raises nothing, so look at the night's `status`.

    :param queries: a folder of .sql files, or each query's text by its name
    :param out: a path or URL that the driver and the executors can write. The result of `a/b.sql` goes to `a/b/` in it
    :param name: in place of `out`, keeps the results in the store, for `results` and `result_changes`
    :param deadline: a time of day such as "06:00", in the driver's zone. A late night still runs to its end
    :param parallel: how many queries run at once; by default that goes by the cores
    """
    texts = dict(queries) if isinstance(queries, Mapping) else dict(_queries_in(Path(queries), ""))
    place = None if out is None else os.fspath(out)
    arguments = {
        "queries": json.dumps(texts),
        "out": place if place is None or urlsplit(place).scheme else str(Path(place).resolve()),
        "name": name,
        "options": json.dumps({"deadline": deadline, "parallel": parallel}),
    }
    fields = json.loads(_with_arguments(spark, "CALL night", arguments).collect()[0]["night"])
    ended = [NightQuery(one["name"], one["status"], one.get("result_rows"), _error(one)) for one in fields["queries"]]
    return Night(fields["status"], _error(fields), fields["seconds"], ended, fields)


def results(spark: SparkSession, query: str, *, night: str | None = None) -> DataFrame:
    """The rows that a query such as "ada/ring" gave in a named night, by default the latest, unless it failed there."""
    return _with_arguments(spark, "SELECT * FROM results", {"query": query, "night": night})


def result_changes(
    spark: SparkSession,
    query: str,
    key: str | Sequence[str] | None = None,
    *,
    night: str | None = None,
    previous: str | None = None,
) -> DataFrame:
    """Those rows beside the night before, with a column `change` that is "new", "continuing" or "gone".

    :param key: the columns that make a row the same alert in both nights; by default all that both have
    :param previous: the night to compare with; by default the latest earlier one in which the query was complete
    """
    columns = key if key is None or isinstance(key, str) else list(key)
    arguments = {"query": query, "key": columns, "night": night, "previous": previous}
    return _with_arguments(spark, "SELECT * FROM result_changes", arguments)


def _with_arguments(spark: SparkSession, start: str, arguments: Mapping[str, str | list[str] | None]) -> DataFrame:
    """Sends each text as a parameter, and leaves out the arguments that are None."""
    texts: dict[str, str] = {}

    def marker(value: str | list[str]) -> str:
        if isinstance(value, list):
            return f"array({', '.join(map(marker, value))})"
        parameter = f"p{len(texts)}"
        texts[parameter] = value
        return f":{parameter}"

    listed = ", ".join(f"{name} => {marker(value)}" for name, value in arguments.items() if value is not None)
    return spark.sql(f"{start}({listed})", texts)


def _error(fields: dict[str, Any]) -> str | None:
    return "[{code}] {message}".format(**fields["error"]) if fields.get("error") else None


def _queries_in(folder: Path, prefix: str) -> Iterator[tuple[str, str]]:
    for entry in sorted(folder.iterdir()):
        if entry.is_symlink():
            # Analysts write these folders, and a link may lead to what only the caller may read.
            raise ValueError(f"{entry} is a link. Put the queries themselves there, or pass their texts.")
        if entry.is_dir():
            yield from _queries_in(entry, f"{prefix}{entry.name}/")
        elif entry.suffix == ".sql":
            try:
                yield prefix + entry.stem, entry.read_bytes().decode("utf-8-sig")
            except UnicodeDecodeError as error:
                raise ValueError(f"{entry} is not text in UTF-8.") from error
