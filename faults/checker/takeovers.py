"""The promises about detached nights: they end unattended, and only their present owner changes their folder."""

from checker.service import cluster_faults, reason


def detached(history):
    """Each detached night that was accepted, with what its folder held when all faults were over."""
    collected = {one.sent["name"]: one.reply for one in history.of("collection") if one.complete}
    for night in history.of("night"):
        if night.sent.get("detached") and "accepted" in night.reply:
            yield night, collected.get(night.sent["name"], {})


def an_accepted_night_is_pinned_and_completes_unattended(case):
    """Only a fault that takes more than one machine excuses it. One machine after another does not."""
    for night, _ in detached(case.history):
        if not night.complete and all(one.costs != "more" for one in cluster_faults(case, night.began, night.ended)):
            yield f"{night} did not complete: {reason(night)}"
        pinnable = case.versions.readable(night.began, night.reply["accepted"])
        if versions := {sighting["version"] for sighting in night.reply["sightings"]} - set(pinnable):
            yield f"{night} read version {versions}, but was accepted at one of {pinnable}"


def a_detached_result_is_published_once(case):
    for night, left in detached(case.history):
        if changed := dict(night.reply["published"].items() - left.get("published", {}).items()):
            yield f"{night} removed or replaced {sorted(changed)}"
        for query in (left.get("summary") or {}).get("queries", []):
            good = [run["id"] for run in query["runs"] if not run.get("error")]
            if query["status"] == "complete" and good != [left["published"].get(query["name"])]:
                yield f"{night} has {query['name']} from {left['published'].get(query['name'])}, and good runs {good}"


def a_deposed_owner_writes_nothing(case):
    for night, left in detached(case.history):
        sightings = night.reply["sightings"]
        for before, after in zip(sightings, sightings[1:]):
            if after["takeovers"] < before["takeovers"] or set(before["complete"]) - set(after["complete"]):
                yield f"{night} got an older log back: {after} after {before}"
        if night.complete and left.get("summary") != night.reply["summary"]:
            yield f"{night} had its log changed after its end"
        elif night.complete:
            for sighting in (one for one in sightings if "found" in one):
                yield from (f"{night} {finding}" for finding in published_late(left, sighting))


def published_late(left, sighting):
    """A result that was absent after a takeover must be from a run of the new owner's, or of a later one's.

    An owner enters each run before it starts it. It calls the gateway unknown only when it adopts another's result.
    """
    owners = [takeover["epoch_millis"] for takeover in left["summary"]["takeovers"]][sighting["takeovers"] - 1 :]
    for query in left["summary"]["queries"]:
        for run in query["runs"]:
            if run["id"] == left["published"].get(query["name"]) and query["name"] not in sighting["found"]:
                owners_by_then = sum(since <= run["started_epoch_millis"] for since in owners)
                if owners_by_then < (2 if run["gateway"] == "unknown" else 1):
                    yield f"got {query['name']} after takeover {sighting['takeovers']}, from an earlier owner's {run}"


def print_coverage(histories):
    if nights := [night for history in histories for night, _ in detached(history)]:
        takeovers = [len((night.reply.get("summary") or {}).get("takeovers", [])) for night in nights]
        print(f"{len(nights)} nights were detached, and were taken over {sum(takeovers)} times, one {max(takeovers)} times")


CHECKS = (
    an_accepted_night_is_pinned_and_completes_unattended,
    a_detached_result_is_published_once,
    a_deposed_owner_writes_nothing,
)
