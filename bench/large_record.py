"""The record of a large run. It is saved whenever it grows, so a run that fails or is stopped leaves one too."""

import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import usage

RESULTS = Path(__file__).resolve().parent / "results"
NIGHT_FIELDS = ("busy_fraction", "completion_seconds_median", "completion_seconds_p95", "estimated_rows")
NIGHT_FIELDS += ("shuffled_rows", "physical_rows", "other_rows", "network_bytes", "seconds", "failed")


class LargeRecord:
    """Lies in the run's folder, with the night's night.json, the sample of its results and the commands' log."""

    def __init__(self, folder, facts):
        self.folder, self.facts, self.lock = folder, facts, threading.RLock()

    @staticmethod
    def new(options):
        folder = options.work / options.name
        if folder.exists():
            sys.exit(f"{folder} exists already. Choose another name.")
        folder.mkdir(parents=True)
        record = LargeRecord(folder, {"name": options.name, "note": options.note})
        record.add(commit=options.commit or own_commit(), machines=None, cores=None, transfers=options.transfers)
        record.add(queries=options.queries, complete=0, seconds=None, machines_killed=0, answers_checked=0)
        record.add(seed=options.seed, query_seed=options.seed if options.query_seed is None else options.query_seed)
        record.add(settings=options.set + options.night_option, step_seconds={}, failures={})
        return record

    @staticmethod
    def at(folder):
        return LargeRecord(folder, json.loads((folder / "record.json").read_text()))

    def add(self, **facts):
        with self.lock:
            self.facts |= facts
            self._save(self.folder / "record.json")

    def step(self, name, work):
        """Does the work and notes its time. Tells whether it succeeded; if not, the record says why."""
        start, failure = time.monotonic(), None
        print(f"{time.strftime('%H:%M:%S')} {name}")
        try:
            work()
        except (Exception, SystemExit) as cause:
            failure = f"{type(cause).__name__}: {cause}".removeprefix("SystemExit: ")
            print(f"FAILED {name}: {failure}")
        seconds = {name: round(time.monotonic() - start, 1)}
        failures = {step: why for step, why in (self.facts["failures"] | {name: failure}).items() if why}
        self.add(step_seconds=self.facts["step_seconds"] | seconds, failures=failures)
        return not failure

    def add_night(self, night):
        if not night:
            return
        (self.folder / "night.json").write_text(json.dumps(night))
        runs = [run for query in night["queries"] for run in query["runs"]]
        overruns = [run["shuffled_rows"] / run["estimated_rows"] for run in runs if run["estimated_rows"]]
        figures = {field: night.get(field) for field in NIGHT_FIELDS} | {
            "shuffled_over_estimate_max": round(max(overruns, default=0), 3),
            "reruns": sum(max(len(query["runs"]) - 1, 0) for query in night["queries"]),
            "result_rows": sum(query.get("result_rows") or 0 for query in night["queries"]),
        }
        self.add(complete=night["complete"], night=figures)

    def conclude(self, options):
        """Does all that needs no cluster, and publishes the record. Exits with 1 if any step has failed."""
        if options.usage and self.facts["seconds"]:
            start = self.facts["started_epoch_seconds"]
            self.add(usage=usage.summarise(options.usage, start, start + self.facts["seconds"], self.facts["complete"]))
        if not options.no_check and (self.folder / "sample" / "results.json").exists():
            self.step("check", lambda: self._check(options))
        options.results.mkdir(parents=True, exist_ok=True)
        self._save(options.results / f"{self.facts['name']}.json")
        print(json.dumps(self.facts, indent=2))
        if self.facts["failures"]:
            sys.exit(f"These steps failed: {', '.join(self.facts['failures'])}. See {self.folder}.")

    def _check(self, options):
        from sample_check import SampleCheck  # Needs DuckDB, which --no-check does without.

        night = {fact: self.facts[fact] for fact in ("transfers", "seed", "queries", "query_seed")}
        verdict = SampleCheck(self.folder / "sample", **night, memory=options.duckdb_memory).run(options.neighbourhoods)
        self.add(answers_checked=verdict.pop("answers_checked"), checks=verdict)
        if verdict["wrong"]:
            sys.exit(f"{len(verdict['wrong'])} answers are wrong.")

    def _save(self, file):
        unfinished = file.with_suffix(".tmp")
        unfinished.write_text(json.dumps(self.facts, indent=2) + "\n")
        unfinished.replace(file)


def add_options(parser):
    parser.add_argument("--usage", type=Path, metavar="DIR", help="below which the monitors' folders lie")
    parser.add_argument("--results", type=Path, default=RESULTS, metavar="DIR", help="gets the record, as NAME.json")
    parser.add_argument(
        "--neighbourhoods", type=int, default=200, metavar="N", help="queries to answer in full for some accounts"
    )


def own_commit():
    try:
        return subprocess.check_output(["git", "-C", RESULTS.parent, "rev-parse", "--short", "HEAD"], text=True).strip()
    except (OSError, subprocess.CalledProcessError):
        return None
