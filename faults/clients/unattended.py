"""Looks at a detached night's folder through any gateway.

It only reads files. To follow the night would ask for its takeover, which is promised to need no asking.
"""

import concurrent.futures
import itertools
import json
import time

import pyarrow.parquet

from clients.connect import Session, call, in_background
from history import HANG_SECONDS

# A read that takes longer is given up, and its answer is never looked at. So every read begins after the one before.
READ_SECONDS = 5
BETWEEN_LOOKS_SECONDS = 0.3


class NightFolder:
    name = "pyspark"

    def __init__(self, recorder, gateways, night):
        self.recorder = recorder
        self.night = night
        self.url = f"hdfs://hypercube/nights/{night}"
        self._gateways = itertools.cycle(gateways)
        self._spark = None

    def watch(self, request, submit):
        """Has the night submitted, and fills in the reply once its log says that it has ended or has stood still.

        `sightings` are the changes of the log. `published` has the run that made each result, as it was first seen.
        """
        sightings, published, log = [], {}, None
        request.reply = {"outcome": "hung", "sightings": sightings, "published": published}
        try:
            request.reply["accepted"] = submit()
            while not log or log["status"] == "running":
                deadline = (sightings[-1]["at"] if sightings else request.reply["accepted"]) + HANG_SECONDS
                log = self._json("night.json", deadline)
                request.reply["summary"] = log
                if not log:
                    request.reply |= {"outcome": "failed", "notes": "night.json is missing"}
                    return
                self._note(log, sightings, published)
                request.phase = "publishing" if has_published(log) else "checking"
                time.sleep(BETWEEN_LOOKS_SECONDS)
            request.reply |= {"outcome": log["status"], "notes": str(log.get("error"))}
        except TimeoutError:
            pass

    def _note(self, log, sightings, published):
        """After a takeover it looks for every result, since the log that was taken over may not have listed all."""
        complete = sorted(query["name"] for query in log["queries"] if query["status"] == "complete")
        state = dict(version=log["version"], takeovers=len(log["takeovers"]), complete=complete)
        if sightings and state.items() <= sightings[-1].items():
            return
        is_taken_over = state["takeovers"] > (sightings[-1]["takeovers"] if sightings else 0)
        sightings.append(state | {"at": time.time()})
        for name in [query["name"] for query in log["queries"]] if is_taken_over else complete:
            if name not in published and (report := self._json(f"{name}/_report.json", time.time() + HANG_SECONDS)):
                published[name] = report["id"]
        if is_taken_over:
            sightings[-1]["found"] = sorted(published)

    def collect(self):
        """Copies the folder to the record, when all faults are over."""
        with self.recorder.request("collection", self.name, name=self.night) as request:
            log, published = self._json("night.json", time.time() + HANG_SECONDS), {}

            def copy(name):
                if text := call(self._spark, "recall", url=f"{self.url}/{name}/_report.json")[0].text:
                    folder = self.recorder.folder / "results" / self.night / name
                    folder.mkdir(parents=True)
                    rows = self._spark.read.parquet(f"{self.url}/{name}").toArrow()
                    pyarrow.parquet.write_table(rows, folder / "rows.parquet", compression="zstd")
                    (folder / "_report.json").write_text(text)
                    published[name] = json.loads(text)["id"]

            with concurrent.futures.ThreadPoolExecutor(4) as pool:
                list(pool.map(copy, [query["name"] for query in (log or {}).get("queries", [])]))
            request.reply = {"outcome": "complete", "summary": log, "published": published}

    def _json(self, file, deadline):
        """None if the file is not there."""
        while time.time() < deadline:
            spark = self._spark = self._spark or Session(next(self._gateways))
            read = in_background(lambda spark=spark: call(spark, "recall", url=f"{self.url}/{file}"))
            try:
                text = read.result(READ_SECONDS)[0].text
            except Exception:
                self._spark = None
                # To close a channel under a call can crash gRPC.
                read.add_done_callback(lambda _, spark=spark: in_background(spark.end))
                time.sleep(BETWEEN_LOOKS_SECONDS)
            else:
                return None if text is None else json.loads(text)
        raise TimeoutError(file)


def has_published(log):
    """Whether the night's present owner has completed a query."""
    since = max((takeover["epoch_millis"] for takeover in log["takeovers"]), default=0)
    runs = [run for query in log["queries"] if query["status"] == "complete" for run in query["runs"]]
    return any(run["started_epoch_millis"] >= since and run["gateway"] != "unknown" for run in runs)
