"""The promises about results: exact, whole or absent, and of one version."""

import dataclasses
import json
from pathlib import Path

import duckdb

import workload


@dataclasses.dataclass(frozen=True)
class Answer:
    """A result that was returned or published. `allowed` are the versions that it may be of.

    `earlier` has the files of the result with which it may compare its own night's.
    """

    label: str
    name: str
    folder: Path
    report: dict
    allowed: list
    earlier: tuple = ()


def published_report(folder):
    file = folder / "_report.json"
    return json.loads(file.read_text()) if file.exists() else None


def collect(history, versions):
    results = history.folder / "results"
    for query in history.of("query"):
        folder = results / query.id
        report = query.reply.get("report") if query.complete else published_report(folder)
        if query.complete or folder.exists() and query.outcome != "hung":
            # A query whose client was cut off from it may have begun at the gateway at any time afterwards.
            ended = query.ended if query.complete else float("inf")
            allowed = [query.sent["version"]] if query.sent["version"] else versions.readable(query.began, ended)
            yield Answer(str(query), query.sent["name"], folder, report or {}, allowed)
    earlier = ()
    for name, starts in nights(history).items():
        pinned = next((start for start in starts if start.reply.get("summary")), None)
        readable = versions.readable(starts[0].began, pinned.ended) if pinned else []
        allowed = [version for version in readable if version == pinned.reply["summary"].get("version")]
        for folder in sorted((results / name).glob("[!._]*/[!._]*")):
            if folder.parent.name != workload.UNRULY_ANALYST:
                report = published_report(folder) or {}
                yield Answer(f"{name}/{folder.name}", folder.name, folder, report, allowed, earlier)
        earlier = tuple((results / name / workload.CHAIN_SOURCE).glob("*.parquet")) or earlier
    for start in history.of("detach"):
        if start.complete and (name := start.sent["name"]) not in nights(history):
            allowed = [start.reply["report"]["version"]]
            for folder in sorted((results / name).glob("[!._]*/[!._]*")):
                yield Answer(f"{name}/{folder.name}", folder.name, folder, published_report(folder) or {}, allowed)


def nights(history):
    """Each night's name, with its start and every resumption."""
    starts = history.of("night")
    return {start.sent["name"]: [one for one in starts if one.sent["name"] == start.sent["name"]] for start in starts}


def each_query_reads_the_version_that_it_should(case):
    for answer in case.answers:
        if "version" in answer.report and answer.report["version"] not in answer.allowed:
            yield f"{answer.label} read version {answer.report['version']}, not one of {answer.allowed}"


def each_result_is_exactly_the_join(case):
    for answer in case.answers:
        candidates = [answer.report["version"]] if "version" in answer.report else answer.allowed
        differences = {}
        try:
            for version in candidates:
                if tables := case.versions.files(version):
                    tables = tables | {"earlier": answer.earlier}
                    differences[version] = case.oracle.difference(answer.name, tables, answer.folder)
                    if differences[version] == (0, 0):
                        break
            else:
                yield f"{answer.label} is wrong: by version, its rows (missing, surplus) are {differences}"
        except duckdb.Error as error:
            yield f"{answer.label} cannot be read: {error}"


def a_result_is_whole_or_absent(case):
    for query in case.history.of("query"):
        folder = case.history.folder / "results" / query.id
        if query.reply.get("exit") in (1, 2) and folder.exists():
            yield f"{query} ended with exit code {query.reply['exit']}, but published a result"
        if (query.sent["url"] or query.client != "pyspark") and folder.exists() and not published_report(folder):
            yield f"{query} published a folder without a report"
    for answer in case.answers:
        if answer.report.get("status", "complete") != "complete":
            yield f"{answer.label} was published with the status {answer.report['status']}"
        if "result_rows" in answer.report and any(answer.folder.glob("*.parquet")):
            rows = case.oracle.rows(answer.folder / "*.parquet")
            if rows != answer.report["result_rows"]:
                yield f"{answer.label} has {rows} rows, and reports {answer.report['result_rows']}"


def a_night_keeps_its_version_and_publishes_once(case):
    for name, starts in nights(case.history).items():
        asked = {
            str(file.relative_to(file.parents[1]).with_suffix(""))
            for file in (case.history.folder / "nights" / name).glob("*/*.sql")
        }
        summaries = [start.reply["summary"] for start in starts if start.reply.get("summary")]
        if len(read := {summary.get("version") for summary in summaries} - {None}) > 1:
            yield f"{name} changed its version: {read}"
        for before, after in zip(starts, starts[1:]):
            if not before.reply.get("published", {}).items() <= after.reply.get("published", {}).items():
                yield f"{after} removed or replaced a result"
        for start in starts:
            published = set(start.reply.get("published", {}))
            listed = (start.reply.get("summary") or {}).get("queries", [])
            claimed = asked if start.complete else {query["name"] for query in listed if query["status"] == "complete"}
            if claimed - published:
                yield f"{start} calls {sorted(claimed - published)} complete, which it did not publish"


def what_a_night_has_published_stays(case):
    """The record has a copy of each result that was still there when it was fetched."""
    for name, starts in nights(case.history).items():
        published = {result for start in starts for result in start.reply.get("published", {})}
        if gone := sorted(one for one in published if not (case.history.folder / "results" / name / one).exists()):
            yield f"{name} published {gone}, which could not be read afterwards"


def a_shell_keeps_its_pin_and_skips_nothing(case):
    for shell in case.history.of("shell"):
        readings, tables = shell.reply.get("readings", []), case.versions.files(shell.sent["version"])
        expected = tables and case.oracle.answer(shell.sent["name"], tables)
        if wrong := [number for number, rows in enumerate(readings, 1) if sorted(rows) != expected]:
            yield f"{shell} printed other rows than its version's, in the readings {wrong}"
        if shell.complete and len(readings) != shell.sent["readings"]:
            yield f"{shell} ended with exit code 0 after {len(readings)} readings"
        if shell.outcome == "bad_input":
            yield f"{shell} was good input, and ended with exit code 2: {shell.reply['notes'][-600:]}"


CHECKS = (
    each_query_reads_the_version_that_it_should,
    each_result_is_exactly_the_join,
    a_result_is_whole_or_absent,
    a_night_keeps_its_version_and_publishes_once,
    what_a_night_has_published_stays,
    a_shell_keeps_its_pin_and_skips_nothing,
)
