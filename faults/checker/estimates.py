"""The promises about rows shuffled and their estimate."""

import re

from checker.answers import nights

LIMIT = 1.5
CALM_LIMIT = 1.1
MOVING = ("shuffling", "joining")


def night_runs(history):
    """Each run of each query of each night, once, as (label, began, ended, its fields)."""
    for name, starts in nights(history).items():
        summary = next((start.reply["summary"] for start in reversed(starts) if start.reply.get("summary")), {})
        for query in summary.get("queries", []):
            for run in query.get("runs", []):
                began = run["started_epoch_millis"] / 1000
                yield f"{name}/{query['name']}", began, began + (run.get("seconds") or 0), run


def ledgers(history):
    """Every count of shuffled rows that a client was given, as (label, began, ended, rows, estimate)."""
    for query in history.of("query"):
        report = query.reply.get("report") or {}
        if report.get("shuffled_rows"):
            yield str(query), query.began, query.ended, report["shuffled_rows"], report["estimated_rows"]
    for label, began, ended, run in night_runs(history):
        if run.get("shuffled_rows"):
            yield label, began, ended, run["shuffled_rows"], run["estimated_rows"]


def shuffled_rows_stay_within_the_estimate(case):
    for label, began, ended, rows, estimate in ledgers(case.history):
        faults = case.history.faults_between(began, ended)
        if rows > (LIMIT if faults else CALM_LIMIT) * estimate:
            yield f"{label} shuffled {rows} rows against an estimate of {estimate}, during {list(map(str, faults))}"


def the_estimate_comes_first(case):
    for query in case.history.of("query"):
        if query.sent["name"] == "contents":
            continue
        seen = query.reply.get("seen", [])
        if any(phase in MOVING and estimate is None for phase, estimate in seen):
            yield f"{query} moved rows before it had an estimate: {seen}"
        report = query.reply.get("report") if query.complete else None
        if not report:
            continue
        if report["shuffle_rounds"] != 1 or report["fallbacks"] or not report["shuffled_rows"]:
            yield f"{query} was not joined in one counted round: {report}"
        told = [estimate for _, estimate in seen if estimate is not None]
        if told and told[-1] != report["estimated_rows"] and not case.history.faults_between(query.began, query.ended):
            yield f"{query} announced {told[-1]} rows, and then reported an estimate of {report['estimated_rows']}"
        if query.client != "pyspark":
            before_moving = re.split(rf"(?m)^ *\d+% (?:{'|'.join(MOVING)})\b", query.reply["notes"])[0]
            if not re.search(r"(?i)estimat", before_moving):
                yield f"{query} printed no estimate before its rows moved: {query.reply['notes'][:500]!r}"


CHECKS = (shuffled_rows_stay_within_the_estimate, the_estimate_comes_first)
