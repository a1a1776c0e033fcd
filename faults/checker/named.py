"""The promises about readers of named nights. The nights' own results are checked like any others."""

import collections
from collections.abc import Iterator
from typing import TYPE_CHECKING

import workload
from checker import answers
from history import History, Request

if TYPE_CHECKING:
    from checker.verdict import Case


def named_nights(history: History) -> list[list[Request]]:
    """The starts of each, in the order in which the nights began. One client runs them all, in turn."""
    return [starts for starts in answers.nights(history).values() if starts[0].sent.get("is_named")]


def latest_between(history: History, began: float, ended: float) -> list[str]:
    """The nights that can have been the latest with the chain's first result, at some instant between the two."""
    possible: list[str] = []
    for starts in named_nights(history):
        published = [start.ended for start in starts if workload.CHAIN_SOURCE in start.reply.get("published", {})]
        if published and starts[0].began < ended:
            possible = [*possible * (published[0] >= began), starts[0].sent["name"]]
    return possible


def results_gives_the_latest_result_whole(case: "Case") -> Iterator[str]:
    """In a restored cluster, that is the latest of the time when the backup was taken."""
    history = case.history
    backups = {backup.sent["name"]: backup for backup in history.of("copy")}
    allowed = {answer.label: answer.allowed for answer in case.answers}
    name = workload.CHAIN_SOURCE.partition("/")[2]
    for reading in (one for one in history.of("reading") if one.complete):
        when, folder = backups.get(reading.sent["backup"], reading), history.folder / "results" / reading.id
        nights = latest_between(history, when.began, when.ended)
        versions = [version for night in nights for version in allowed.get(f"{night}/{name}", ())]
        if not any(case.oracle.difference(name, case.versions.files(one), folder) == (0, 0) for one in versions):
            yield f"{reading} is not the result of any of {nights}"


def error_code(attempt: Request) -> str | None:
    return ((attempt.reply.get("answer", {}).get("report") or {}).get("error") or {}).get("code")


def no_analyst_reads_anothers_result(case: "Case") -> Iterator[str]:
    """Under a fault the attempt may fail in another way."""
    for attempt in case.history.of("trespass"):
        is_calm = not case.history.faults_between(attempt.began, attempt.ended)
        if attempt.reply.get("answer", {}).get("exit") == 0 or is_calm and error_code(attempt) != "FORBIDDEN":
            yield f"{attempt} was not forbidden: {attempt.reply.get('answer')}"


def print_coverage(histories: list[History], results: list[answers.Answer]) -> None:
    if not (nights := [starts for history in histories for starts in named_nights(history)]):
        return
    taken = sum(any((start.reply.get("summary") or {}).get("takeovers") for start in starts) for starts in nights)
    print(f"{len(nights)} named nights, of which {taken} were taken over")
    counts = collections.Counter(result.name for result in results)
    print("results:", ", ".join(f"{counts[name]} {name}" for name in workload.FEATURES | workload.CHAINED))
    readings = sum(one.complete for history in histories for one in history.of("reading"))
    codes = collections.Counter(error_code(one) for history in histories for one in history.of("trespass"))
    print(f"{readings} readings of the latest result; another analyst's attempts ended with {dict(codes)}")


CHECKS = (results_gives_the_latest_result_whole, no_analyst_reads_anothers_result)
