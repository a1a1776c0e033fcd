"""The record of a large run. It is saved whenever it grows, so a run that fails or is stopped leaves one too."""

import argparse
import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import phases
import series
import usage
import whole_answers

RESULTS = Path(__file__).resolve().parent / "results"
FILE = "record.json"
UNFINISHED = "It has not ended."
USUAL_TERMS: dict[str, Any] = {"workload": "varied", "transfers": 6_000_000, "queries": 2000, "seed": 1}
NIGHT_FIELDS = (
    "busy_fraction",
    "completion_seconds_median",
    "completion_seconds_p95",
    "estimated_rows",
    "shuffled_rows",
    "physical_rows",
    "other_rows",
    "network_bytes",
    "seconds",
    "failed",
    "first_result_seconds",
    "layout_seconds",
    "layout_rows",
    "spark_tasks",
    "gateway_cpu_seconds",
)


class LargeRecord:
    """Lies in the run's folder, with the night's night.json, the sample of its results and the commands' log."""

    def __init__(self, folder: Path, facts: dict[str, Any]) -> None:
        self.folder, self.facts, self.lock = folder, facts, threading.RLock()

    @staticmethod
    def open(options: argparse.Namespace) -> "LargeRecord":
        """Begins the run, or goes on with it. Its first command settles the data and the queries."""
        folder, given = options.work / options.name, vars(options)
        terms = {term: given[term] for term in (*USUAL_TERMS, "query_seed", "commit") if given[term] is not None}
        if (folder / FILE).exists():
            record = LargeRecord.at(folder)
            for term, value in terms.items():
                if value != record.facts[term]:
                    sys.exit(f"The run in {folder} has {term} {record.facts[term]}, not {value}. Choose another name.")
            return record
        terms = USUAL_TERMS | terms
        terms.setdefault("query_seed", terms["seed"])
        terms["commit"] = options.commit or own_commit()
        folder.mkdir(parents=True, exist_ok=True)
        record = LargeRecord(folder, {"name": options.name, "note": None} | terms)
        record.facts |= {"machines": None, "cores": None, "complete": 0, "seconds": None, "machines_killed": None}
        record.add(answers_checked=0, step_seconds={}, spent_seconds=0, failures={})
        return record

    @staticmethod
    def at(folder: Path) -> "LargeRecord":
        if not (folder / FILE).exists():
            sys.exit(f"{folder} is not the folder of a large run: it has no {FILE}.")
        return LargeRecord(folder, json.loads((folder / FILE).read_text()))

    def add(self, **facts: Any) -> None:
        with self.lock:
            self.facts |= facts
            self._save(self.folder / FILE)

    def keep(self, name: str, contents: Any) -> None:
        """Saves what is too long for the record beside it, as NAME.json."""
        replace_file(self.folder / f"{name}.json", json.dumps(contents))

    def recall(self, name: str) -> Any:
        file = self.folder / f"{name}.json"
        return json.loads(file.read_text()) if file.exists() else None

    def step(self, name: str, work: Callable[[], None]) -> bool:
        """Does the work and notes its time. Tells whether it succeeded; if not, the record says why."""
        start, failure = time.monotonic(), None
        print(f"{time.strftime('%H:%M:%S')} {name}")
        self._note_step(name, None, UNFINISHED)
        try:
            work()
        except (Exception, SystemExit) as cause:  # noqa: BLE001 - Whatever ended the step belongs in the record.
            failure = f"{type(cause).__name__}: {cause}".removeprefix("SystemExit: ")
            print(f"FAILED {name}: {failure}")
        self._note_step(name, round(time.monotonic() - start, 1), failure and failure.replace(f"{self.folder}/", ""))
        return not failure

    def reopen(self, steps: list[str]) -> None:
        """Notes that these steps are about to be taken, so that their old failures no longer count."""
        for name in steps:
            if why := self.facts["failures"].get(name):
                self.add(earlier_failures=[*self.facts.get("earlier_failures", []), f"{name}: {why}"])
                self._note_step(name, None, UNFINISHED)

    def _note_step(self, name: str, seconds: float | None, failure: str | None) -> None:
        with self.lock:
            failures = {step: why for step, why in (self.facts["failures"] | {name: failure}).items() if why}
            self.add(step_seconds=self.facts["step_seconds"] | {name: seconds}, failures=failures)

    def add_night(self, night: dict[str, Any]) -> None:
        self.keep("night", night)
        runs = [run for query in night["queries"] for run in query["runs"]]
        overruns = [run["shuffled_rows"] / run["estimated_rows"] for run in runs if run["estimated_rows"]]
        figures = {field: night.get(field) for field in NIGHT_FIELDS} | {
            "shuffled_over_estimate_max": round(max(overruns, default=0), 3),
            "reruns": sum(max(len(query["runs"]) - 1, 0) for query in night["queries"]),
            "result_rows": sum(query.get("result_rows") or 0 for query in night["queries"]),
        }
        self.add(complete=night["complete"], night=figures)

    def conclude(self, options: argparse.Namespace) -> None:
        """Does all that needs no cluster, and publishes the record. Exits with 1 if any step has failed."""
        options.results.mkdir(parents=True, exist_ok=True)
        if options.usage and self.facts["seconds"]:
            self.step("usage", lambda: self._add_usage(options.usage, options.results))
        if not options.no_check and (self.folder / "sample" / "results.json").exists():
            self.step("check", lambda: self._check(options))
        if not options.no_check and (self.folder / "whole" / "night").exists():
            self.step("check whole", lambda: self._check_whole(options))
        self._save(options.results / f"{self.facts['name']}.json")
        print(json.dumps(self.facts, indent=2))
        if self.facts["failures"]:
            sys.exit(f"These steps failed: {', '.join(self.facts['failures'])}. See {self.folder}.")

    def _add_usage(self, folder: Path, results: Path) -> None:
        start = self.facts["started_epoch_seconds"]
        series.write(results / f"{self.facts['name']}{series.SUFFIX}", folder, start, self.facts["seconds"])
        self.add(usage=usage.summarise(folder, start, start + self.facts["seconds"], self.facts["complete"]))
        if night := self.recall("night"):
            self.add(phases=phases.of_night(folder, self.facts, night))

    def _check(self, options: argparse.Namespace) -> None:
        from sample_check import SampleCheck  # Needs DuckDB, which --no-check does without.

        night = {fact: self.facts[fact] for fact in ("transfers", "seed", "queries", "query_seed")}
        verdict = SampleCheck(self.folder / "sample", **night, memory=options.duckdb_memory).run(options.neighbourhoods)
        self.add(answers_checked=verdict.pop("answers_checked"), checks=verdict)
        if verdict["wrong"]:
            sys.exit(f"{len(verdict['wrong'])} answers are wrong.")

    def _check_whole(self, options: argparse.Namespace) -> None:
        folder = self.folder / "whole"
        verdict = whole_answers.check(folder, self.facts, options.duckdb_answers, options.work, options.duckdb_memory)
        self.add(whole_answers=verdict, answers_checked=max(self.facts["answers_checked"], verdict["checked"]))
        if verdict["wrong"]:
            sys.exit(f"{len(verdict['wrong'])} whole answers are wrong.")

    def _save(self, file: Path) -> None:
        replace_file(file, json.dumps(self.facts, indent=2) + "\n")


def replace_file(file: Path, text: str) -> None:
    unfinished = file.with_suffix(".tmp")
    unfinished.write_text(text)
    unfinished.replace(file)


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="the run's folder, or a copy")
    parser.add_argument("--no-check", action="store_true", help="do without DuckDB, and check no answer")
    parser.add_argument("--usage", type=Path, metavar="DIR", help="below which the monitors' folders lie")
    parser.add_argument("--results", type=Path, default=RESULTS, metavar="DIR", help="gets the record, as NAME.json")
    parser.add_argument(
        "--neighbourhoods", type=int, default=200, metavar="N", help="queries to answer in full for some accounts"
    )
    parser.add_argument(
        "--duckdb-answers", type=int, default=0, metavar="N", help="generate the tables here, and check N whole answers"
    )


def own_commit() -> str:
    try:
        return subprocess.check_output(["git", "-C", RESULTS.parent, "rev-parse", "--short", "HEAD"], text=True).strip()
    except (OSError, subprocess.CalledProcessError):
        sys.exit("Git cannot tell this checkout's commit. Give it with --commit.")
