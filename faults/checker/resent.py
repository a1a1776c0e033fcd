"""Replays the keyless INSERTs of `faults/run doubts`, and their advised repeats, against the table at the end."""

import collections
from collections.abc import Iterator

from history import History, Request


def copies_allowed(attempts: list[Request]) -> set[int]:
    """A client that does as it is told saves its row once. Only a doubt that it never settled leaves a choice."""
    if any(attempt.complete for attempt in attempts):
        return {1}
    return {0} if all(attempt.outcome == "refused" for attempt in attempts) else {0, 1}


def violations(history: History) -> Iterator[str]:
    attempts = collections.defaultdict(list)
    for insert in history.of("insert"):
        attempts[insert.sent["number"]].append(insert)
        if "[OUTCOME_UNKNOWN]" in insert.reply.get("notes", "") and not insert.reply["key"]:
            yield f"{insert} was left in doubt, and told no key: {insert.reply['notes']}"
    copies = collections.Counter(history.of("numbers")[-1].reply["rows"])
    for number in sorted(copies.keys() | attempts.keys()):
        if copies[number] not in copies_allowed(attempts[number]):
            told = [f"{attempt}: {attempt.reply}" for attempt in attempts[number]]
            yield f"the table has {number} {copies[number]} times, after {told}"
