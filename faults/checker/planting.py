"""Plants mistakes in copies of a real record, one at a time, to show that the checker would have found each.

The self-test does so for a made-up history. This shows it for the requests and reports that the product really gave.
"""

import collections
import dataclasses
import functools
import json
import math
import shutil
import tempfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

import duckdb

import workload
from checker import answers, named, unexcused
from checker.verdict import ALL_CHECKS, Case
from checker.versions import Versions, reported_version
from history import History, Request
from lab.system import run

T = TypeVar("T")
# Spoils the history. If it spoils one result, it returns that result's folder, and no other is compared.
Planter = Callable[[History], Path | None]
# By its description, each mistake with the check that must find it.
MISTAKES: dict[str, tuple[str, Planter]] = {}
EXACT = "each_result_is_exactly_the_join"
# `rows` are all of a result's rows, `first` is one of them, and `last` names its last column.
SPOILT_ROWS = {
    "lacks a row": "FROM rows EXCEPT ALL FROM first",
    "has a row twice": "FROM rows UNION ALL FROM first",
    "has a wrong value": "(FROM rows EXCEPT ALL FROM first) UNION ALL SELECT * REPLACE (NULL AS {last}) FROM first",
}


class NoPlace(Exception):
    """The record has nothing in which this mistake could be made."""


def last(candidates: Iterable[T]) -> T:
    if not (found := list(candidates)):
        raise NoPlace
    return found[-1]


def complete(history: History, *kinds: str) -> list[Request]:
    return [request for request in history.of(*kinds) if request.complete]


def mistake(check: str) -> Callable[[Planter], Planter]:
    def register(plant: Planter) -> Planter:
        MISTAKES[plant.__name__.replace("_", " ")] = check, plant
        return plant

    return register


def rewrite(folder: Path, select: str) -> Path:
    """The copy's files are links to the record's, so they are replaced and never written to."""
    with duckdb.connect() as db:
        db.execute(f"CREATE TABLE rows AS FROM '{folder}/*.parquet'")
        column = '"' + db.table("rows").columns[-1] + '"'
        db.execute(f"CREATE TABLE first AS FROM rows WHERE {column} IS NOT NULL LIMIT 1")
        for file in folder.glob("*.parquet"):
            file.unlink()
        db.execute(f"COPY ({select.format(last=column)}) TO '{folder}/rows.parquet'")
    return folder


def spoil_result(name: str, is_lone: bool, select: str, history: History) -> Path:
    """`name` may be that of a family of queries."""
    results = history.folder / "results"
    alike = [
        one.folder
        for one in answers.collect(history, Versions(history))
        if one.name.partition("-")[0] == name and (one.folder.parent == results) == is_lone
    ]
    return rewrite(last(alike), select)


def register_wrong_results() -> None:
    places = [(name, True) for name in ("contents", "watched", *workload.FEATURES)]
    places += [(name, False) for name in ("diamond", *workload.CHAINED)]
    for name, is_lone in places:
        for wrong, select in SPOILT_ROWS.items():
            plant = functools.partial(spoil_result, name, is_lone, select)
            MISTAKES[f"{name}, {'alone' if is_lone else 'in a night'}, {wrong}"] = EXACT, plant


register_wrong_results()


@mistake(EXACT)
def every_alert_is_new(history: History) -> Path:
    return spoil_result("alerts", False, "SELECT * REPLACE ('new' AS change) FROM rows", history)


def rows_in(folder: Path) -> collections.Counter:
    return collections.Counter(duckdb.sql(f"FROM '{folder}/*.parquet'").fetchall())


def replace(target: Path, earlier: list[Path], right: list[Path]) -> Path:
    """After a rollback an earlier result may equal a right one, and would be no mistake."""
    wrong = last(folder for folder in earlier if rows_in(folder) not in map(rows_in, right))
    shutil.rmtree(target)
    return shutil.copytree(wrong, target)


def named_results(history: History, query: str) -> list[Path]:
    folders = (history.folder / "results" / starts[0].sent["name"] / query for starts in named.named_nights(history))
    return [folder for folder in folders if folder.exists()]


@mistake(EXACT)
def a_chain_has_read_an_earlier_night(history: History) -> Path:
    results = named_results(history, f"{workload.CHAIN_ANALYST}/payees")
    return replace(last(results), results, results[-1:])


@mistake(EXACT)
def a_call_has_used_another_definition(history: History) -> Path:
    return spoil_result("called", True, "SELECT * REPLACE (due + 1 AS due) FROM rows", history)


@mistake("results_gives_the_latest_result_whole")
def the_latest_result_is_an_old_one(history: History) -> None:
    reading = last(one for one in complete(history, "reading") if not one.sent["backup"])
    results = named_results(history, workload.CHAIN_SOURCE)
    latest = named.latest_between(history, reading.began, reading.ended)
    right = [folder for folder in results if folder.parts[-3] in latest]
    replace(history.folder / "results" / reading.id, results[: results.index(last(right))], right)


@mistake("results_gives_the_latest_result_whole")
def the_latest_result_lacks_a_row(history: History) -> None:
    rewrite(history.folder / "results" / last(complete(history, "reading")).id, SPOILT_ROWS["lacks a row"])


@mistake("no_analyst_reads_anothers_result")
def a_stranger_is_answered(history: History) -> None:
    last(history.of("trespass")).reply["answer"] = {"exit": 0}


def joined(history: History, client: str | None = None) -> list[Request]:
    """Complete queries of the latest version whose rows were shuffled."""
    queries = [one for one in complete(history, "query") if not one.sent["version"] and client in (None, one.client)]
    return [one for one in queries if all(map((one.reply["report"] or {}).get, ("blocks", "shuffled_rows")))]


@mistake("each_query_reads_the_version_that_it_should")
def a_query_reads_the_version_before(history: History) -> None:
    query = last(joined(history))
    query.reply["report"]["version"] = Versions(history).newest_known(query.began) - 1


@mistake("each_query_reads_the_version_that_it_should")
def a_query_ignores_the_version_that_it_names(history: History) -> None:
    last(one for one in complete(history, "query") if one.sent["version"]).reply["report"]["version"] -= 1


@mistake("a_result_is_whole_or_absent")
def a_failed_query_has_left_a_result(history: History) -> None:
    fail(last(joined(history, "command line")), 1)


@mistake(EXACT)
def a_complete_query_has_no_result(history: History) -> Path:
    shutil.rmtree(folder := history.folder / "results" / last(joined(history)).id)
    return folder


@mistake(EXACT)
def a_night_reads_a_stale_version(history: History) -> Path:
    starts = last(named.named_nights(history)[1:])
    for summary in filter(None, (start.reply["summary"] for start in starts)):
        summary["version"] = 1
    return history.folder / "results" / starts[0].sent["name"] / workload.CHAIN_SOURCE


def resumption(history: History) -> dict:
    """Adds a second start of the last night, and returns its reply."""
    night = last(complete(history, "night"))
    history.requests.append(dataclasses.replace(night, id="again", reply=json.loads(json.dumps(night.reply))))
    return history.requests[-1].reply


@mistake("a_night_keeps_its_version_and_publishes_once")
def a_night_is_resumed_on_another_version(history: History) -> None:
    resumption(history)["summary"]["version"] += 1


@mistake("a_night_keeps_its_version_and_publishes_once")
def a_night_replaces_a_result(history: History) -> None:
    published = resumption(history)["published"]
    published[last(published)] = -1


@mistake("a_night_keeps_its_version_and_publishes_once")
def a_complete_night_lacks_a_result(history: History) -> None:
    last(complete(history, "night")).reply["published"].popitem()


@mistake("what_a_night_has_published_stays")
def a_published_result_has_vanished(history: History) -> None:
    night = last(complete(history, "night"))
    shutil.rmtree(history.folder / "results" / night.sent["name"] / last(night.reply["published"]))


def fail(request: Request, code: int) -> None:
    report = {"status": "failed", "error": {"code": "PLANTED"}}
    request.reply |= {"outcome": {1: "failed", 2: "bad_input"}[code], "exit": code, "report": report}


def sent_once(history: History) -> list[Request]:
    keys = [load.sent["key"] for load in history.of("load")]
    return [one for one in complete(history, "load") if keys.count(one.sent["key"]) == 1]


def last_list(history: History) -> list[dict]:
    return last(sorted(complete(history, "versions"), key=lambda one: one.began)).reply["report"]["versions"]


@mistake("acknowledged_loads_survive")
def the_last_load_is_lost(history: History) -> None:
    last_list(history).remove(max(last_list(history), key=lambda entry: entry["version"]))


@mistake("acknowledged_loads_survive")
def two_loads_are_given_one_version(history: History) -> None:
    last(sent_once(history)).reply["report"]["version"] = reported_version(sent_once(history)[0])


@mistake("acknowledged_loads_survive")
def a_version_cannot_be_read(history: History) -> None:
    fail(last(one for one in complete(history, "query") if one.sent["name"] == "contents"), 1)


@mistake("a_load_is_published_at_most_once")
def a_failed_load_is_published(history: History) -> None:
    listed = {entry["key"] for one in complete(history, "versions") for entry in one.reply["report"]["versions"]}
    fail(last(one for one in sent_once(history) if one.sent["key"] in listed), 1)


@mistake("a_load_is_published_at_most_once")
def a_load_is_published_twice(history: History) -> None:
    newest = max(last_list(history), key=lambda entry: entry["version"])
    last_list(history).append(newest | {"version": newest["version"] + 1})


@mistake("versions_never_change")
def a_list_is_stale(history: History) -> None:
    lists = complete(history, "versions")
    last(lists[1:-1]).reply = lists[0].reply


@mistake("versions_never_change")
def a_compaction_loses_a_row(history: History) -> None:
    entries = [entry for one in complete(history, "versions") for entry in one.reply["report"]["versions"]]
    last(entry for entry in entries if entry["key"].startswith("compact"))["tables"]["transfers"] -= 1


@mistake("loads_are_ordered_as_acknowledged")
def a_load_comes_before_one_that_was_acknowledged(history: History) -> None:
    by_version = sorted(sent_once(history), key=reported_version)
    earlier = last(by_version[:-1])
    earlier.began = earlier.ended = by_version[-1].ended + 0.001


@mistake("shuffled_rows_stay_within_the_estimate")
def one_row_too_many_is_shuffled(history: History) -> None:
    report = last(joined(history)).reply["report"]
    report["shuffled_rows"] = math.floor(1.5 * report["estimated_rows"]) + 1


@mistake("shuffled_rows_stay_within_the_estimate")
def a_nights_run_shuffles_too_much(history: History) -> None:
    summary = last(complete(history, "night")).reply["summary"]
    chosen = last(one for query in summary["queries"] for one in query["runs"] if one["shuffled_rows"])
    chosen["shuffled_rows"] = 2 * chosen["estimated_rows"]


@mistake("rows_stay_within_the_estimate_that_came_first")
def the_audit_log_has_a_smaller_first_estimate(history: History) -> None:
    log = history.folder / "logs/planted/gateway/audit.jsonl"
    line = last(unexcused.audited_ends(history))
    log.parent.mkdir(parents=True)
    log.write_text(json.dumps(line | {"id": "planted", "shuffled_rows": 2, "first_estimated_rows": 1}))


@mistake("rows_outside_the_cube_stay_within_the_estimate")
def spark_moves_rows_that_were_not_told(history: History) -> None:
    report = last(joined(history)).reply["report"]
    report["other_rows"] = 2 * (report["estimated_rows"] + report["most_rows_after_joins"])


@mistake("one_bound_covers_a_graphs_rounds")
def a_search_takes_a_round_too_many(history: History) -> None:
    searches = (one.reply["report"] for one in complete(history, "query") if one.sent["name"] in workload.GRAPH)
    report = last(filter(None, searches))
    report["shuffle_rounds"] = report["most_graph_rounds"] + 1


@mistake("each_block_is_one_counted_round")
def a_block_takes_two_rounds(history: History) -> None:
    last(joined(history)).reply["report"]["shuffle_rounds"] += 1


@mistake("a_restored_cluster_has_every_version_of_its_backup")
def a_restored_version_lacks_rows(history: History) -> None:
    last(complete(history, "restored")).reply["versions"][-1]["rows"].pop()


@mistake("the_estimate_comes_first")
def rows_move_before_the_estimate(history: History) -> None:
    last(joined(history, "pyspark")).reply["seen"].insert(0, ["joining", None])


@mistake("the_estimate_that_is_told_is_the_one_that_binds")
def the_report_has_another_estimate_than_was_printed(history: History) -> None:
    last(joined(history, "command line")).reply["report"]["estimated_rows"] += 1


@mistake("nothing_fails_without_a_fault")
def a_calm_query_fails(history: History) -> None:
    fail(last(one for one in joined(history) if not history.faults_between(one.began, one.ended)), 1)


@mistake("losing_one_worker_fails_no_query")
def one_lost_worker_fails_a_query(history: History) -> None:
    def costs(query: Request) -> list[str]:
        return [fault.costs for fault in history.faults_between(query.began, query.ended)]

    fail(last(one for one in complete(history, "query") if costs(one) == ["worker"]), 1)


@mistake("failures_are_reported_as_documented")
def good_input_is_called_bad(history: History) -> None:
    fail(last(joined(history, "command line")), 2)


@mistake("nothing_hangs")
def a_request_hangs(history: History) -> None:
    last(complete(history, "load")).reply = {"outcome": "hung"}


@mistake("nothing_hangs")
def the_cluster_never_recovers(history: History) -> None:
    last(fault for fault in history.faults if fault.recovered < math.inf).recovered = math.inf


@mistake("scratch_files_go_with_their_query")
def a_scratch_file_is_left(history: History) -> None:
    last(one for one in history.of("inspection") if not one.reply["scratch_files"]).reply["scratch_files"] = ["rdd_1_1"]


def findings(check: str, history: History, only: Path | None) -> int:
    case = Case.of(history)
    if only:
        case = dataclasses.replace(case, answers=[one for one in case.answers if one.folder == history.folder / only])
    return len(list(next(one for one in ALL_CHECKS if one.__name__ == check)(case)))


def is_rejected(record: Path, check: str, plant: Planter) -> bool:
    """Whether the check finds more in the spoilt copy than in the record itself."""
    with tempfile.TemporaryDirectory(dir=record.parent) as temporary:
        run("cp", "--archive", "--link", record, copy := Path(temporary) / "record")
        spoilt = History.read(copy)
        only = (folder := plant(spoilt)) and folder.relative_to(copy)
        return findings(check, History.read(record), only) < findings(check, spoilt, only)


def outcome(record: Path, description: str) -> str:
    try:
        return "rejected" if is_rejected(record, *MISTAKES[description]) else "ACCEPTED"
    except NoPlace:
        return "NO PLACE"


def announce(record: Path) -> bool:
    rejected = 0
    for description, (check, _) in MISTAKES.items():
        print(f"{(found := outcome(record, description)):10}{description}, by {check}")
        rejected += found == "rejected"
    print(f"{rejected} of {len(MISTAKES)} planted mistakes were rejected")
    return rejected == len(MISTAKES)
