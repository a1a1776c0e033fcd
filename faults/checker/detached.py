"""The promises about nights that run without a client, as a monitor of their logs sees them."""

import itertools
from collections.abc import Iterator
from typing import TYPE_CHECKING

from history import History, Request

if TYPE_CHECKING:
    from checker.verdict import Case


def accepted(history: History) -> list[Request]:
    return [start for start in history.of("detach") if start.complete]


def looks(history: History, start: Request) -> list[tuple[Request, dict]]:
    """Each reading of the night's folder with the log that it found, in order. One monitor makes them all, in turn."""
    surveys = [one for one in history.of("survey") if one.complete and one.sent["of"] == start.sent["url"]]
    return [(one, one.reply["found"]["summary"] or {}) for one in sorted(surveys, key=lambda one: one.began)]


def stops(history: History, start: Request) -> list[Request]:
    return [one for one in history.of("cancel", "revoke") if one.sent["name"] == start.sent["name"]]


def a_takeover_keeps_the_version_and_the_results(case: "Case") -> Iterator[str]:
    for start in accepted(case.history):
        version = start.reply["report"]["version"]
        reports: dict[str, int] = {}
        if version not in case.versions.readable(start.began, start.ended):
            yield f"{start} was accepted on version {version}, which was not the latest"
        for look, log in looks(case.history, start):
            if log.get("version") != version:
                yield f"{look} found version {log.get('version')}, where {version} was accepted"
            for result, report in look.reply["found"]["published"].items():
                if reports.setdefault(result, report) != report:
                    yield f"{look} found {result} replaced"


def a_deposed_owner_writes_no_log(case: "Case") -> Iterator[str]:
    for start in accepted(case.history):
        for (_, before), (look, after) in itertools.pairwise(looks(case.history, start)):
            for field in ("takeovers", "complete"):
                if before.get("id") == after.get("id") and after.get(field, 0) < before.get(field, 0):
                    yield f"{look} found that `{field}` fell from {before[field]} to {after.get(field)}"


def a_night_that_was_stopped_stays_so(case: "Case") -> Iterator[str]:
    """A cancellation holds from its reply on. A revocation must have ended the night by the monitor's last look."""
    for start in accepted(case.history):
        for stop in (one for one in stops(case.history, start) if one.complete):
            later = [(look, log) for look, log in looks(case.history, start) if look.began > stop.ended]
            for look, log in later if stop.kind == "cancel" else later[-1:]:
                if log.get("status") != "failed":
                    yield f"{look} found the night {log.get('status')} after {stop}"


def only_its_submitter_steers_a_night(case: "Case") -> Iterator[str]:
    for attempt in case.history.of("meddle"):
        answer = attempt.reply.get("answer", {})
        if answer.get("exit") not in (2, 3) or "queries" in (answer.get("report") or {}):
            yield f"{attempt} was not refused: {answer}"
    for start in accepted(case.history):
        asked = min((stop.began for stop in stops(case.history, start)), default=float("inf"))
        for look, log in looks(case.history, start):
            if look.ended < asked and (log.get("error") or {}).get("code") == "CANCELLED":
                yield f"{look} found the night cancelled, which its submitter had not asked for"


CHECKS = (
    a_takeover_keeps_the_version_and_the_results,
    a_deposed_owner_writes_no_log,
    a_night_that_was_stopped_stays_so,
    only_its_submitter_steers_a_night,
)
