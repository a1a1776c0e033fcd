"""The clients that keep the cluster busy, and the audit of what is left when they have stopped."""

import concurrent.futures
import contextlib
import itertools
import random
import threading
import time
from pathlib import Path

import workload
from clients.command_line import CommandLine
from clients.connect import Connect, in_background
from history import HANG_SECONDS

WORKERS = (None, None, None, None, 3, 16, 64)
CELL_BYTES = (1 << 18, 1 << 20, 1 << 22)
ANALYSTS = 2


class Traffic:
    def __init__(self, recorder, launcher, gateways, batches, cramped):
        self.recorder = recorder
        self.batches = batches
        self.command_line = CommandLine(recorder, launcher, gateways)
        self.connect = Connect(recorder, gateways, batches.seed)
        self._cramped = cramped
        self._acknowledged = []
        self._stored_by_nights = {}
        self._numbers = itertools.count(1)
        self._stop = threading.Event()

    def load_first(self):
        request = self._load(self.command_line, self.batches.first())
        if not request.complete:
            raise RuntimeError(f"the first load failed: {request.reply}")

    @contextlib.contextmanager
    def flowing(self):
        """Runs the clients during the block, and then lets them finish what they have sent."""

        def repeat(habit, dice):
            while not self._stop.is_set():
                habit(dice)

        clients = [
            in_background(lambda habit=habit, seat=seat: repeat(habit, random.Random(f"{self.batches.seed}/{seat}")))
            for seat, habit in enumerate(self._habits())
        ]
        try:
            yield
        finally:
            self._stop.set()
        for client in clients:
            client.result()

    def audit(self):
        """Lists the versions, reads each of them whole, and fetches every result that the cluster was to keep.

        It also asks each compound query once, so that even the shortest run holds what is printed about them.
        One more query makes sure that the estimate of a whole query is put to the test.
        """
        listing = self.connect.versions()
        if not listing.complete:
            return
        reader = Connect(self.recorder, [self.connect.gateway], self.batches.seed)
        stored = {one.id: one.sent["url"] for one in self.recorder.requests if one.kind == "query" and one.sent["url"]}
        stored |= self._stored_by_nights
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            versions = [entry["version"] for entry in listing.reply["report"]["versions"]]
            list(pool.map(lambda version: reader.query("contents", version), versions))
            list(pool.map(reader.fetch, stored.values(), stored))
            list(pool.map(self.command_line.query, workload.COMPOUND))
        reader.query("outgrown", reduce="false")

    def _habits(self):
        return [self._analyse] * ANALYSTS + [self._feed, self._script, self._run_night, self._compound]

    def _analyse(self, dice):
        if not self._query(self.connect, dice).complete:
            self._stop.wait(1)

    def _feed(self, dice):
        self._load(self.connect, self.batches.later(next(self._numbers)))
        chore, which = dice.random(), dice.random()
        if chore < 0.1 and len(self._acknowledged) > 1:
            self.connect.load(self._earlier(which)[0])
        elif chore < 0.3:
            self.connect.tidy()
        else:
            self.connect.versions()
        self._stop.wait(dice.uniform(0.5, 2))

    def _script(self, dice):
        if dice.random() < 0.4:
            self._load(self.command_line, self.batches.later(next(self._numbers)))
        else:
            self._query(self.command_line, dice)
        self._stop.wait(1)

    def _compound(self, dice):
        self._query(dice.choice((self.connect, self.command_line)), dice, workload.COMPOUND)
        self._stop.wait(1)

    def _run_night(self, dice):
        name = f"night-{dice.getrandbits(32):08x}"
        compound = random.Random(name).sample(sorted(workload.COMPOUND), 2)
        names = dice.sample(sorted(workload.QUERIES), 4) + sorted(workload.KIN) + compound
        self._night(name, names, cellMemory=self._memory(name))
        self._stop.wait(15)

    def write_night(self, name: str, names: list[str], url: str | None) -> tuple[Path, list[str]]:
        """Returns the folder of the night's files, and the names of its results."""
        queries = self.recorder.folder / "nights" / name
        for place, query in enumerate(names):
            # A third analyst asks everything again, so that results are also copied while faults strike.
            for analyst, comment in ((f"analyst-{place % 2}", ""), ("analyst-2", "-- again\n")):
                (queries / analyst).mkdir(parents=True, exist_ok=True)
                (queries / analyst / f"{query}.sql").write_text(comment + workload.sql(query))
        results = [str(file.relative_to(queries).with_suffix("")) for file in queries.glob("*/*.sql")]
        self._stored_by_nights |= {f"{name}/{result}": f"{url}/{result}" for result in results if url}
        return queries, results

    def _night(self, name, names, url=None, **settings):
        """Resumes the night until it is complete."""
        queries, results = self.write_night(name, names, url)
        deadline = time.time() + 2 * HANG_SECONDS
        while True:
            start = self.command_line.night(name, queries, url, **settings)
            if url:
                self._survey(start, results)
            if workload.did_all_that_can_be_done(start) or time.time() > deadline:
                return
            time.sleep(1)

    def _survey(self, night, results):
        """Adds to the reply of a night to a URL what it has left there."""
        deadline = time.time() + HANG_SECONDS
        while not (survey := self.connect.survey(night.sent["url"], results)).complete and time.time() < deadline:
            time.sleep(1)
        self.recorder.amend(night, **survey.reply.get("found", {}))

    def _url(self, dice):
        return f"hdfs://hypercube/results/{self.batches.seed}-{dice.getrandbits(48):012x}"

    def _query(self, client, dice, queries=workload.QUERIES):
        name, workers = dice.choice(sorted(queries)), dice.choice(WORKERS)
        pinned, stored, which = dice.random() < 0.25, dice.random() < 0.2, dice.random()
        url = self._url(dice) if stored else None
        return client.query(name, self._earlier(which)[1] if pinned else None, workers, url, self._memory(which))

    def _memory(self, seed):
        """Now and then, too little for a cell. The dice are its own, so that `cramped` changes no other draw."""
        dice = random.Random(seed)
        return dice.choice(CELL_BYTES) if dice.random() < self._cramped else None

    def _earlier(self, fraction):
        """An acknowledged batch and its version; the big first one only while there is no other."""
        choices = self._acknowledged[1:] or self._acknowledged
        return choices[int(fraction * len(choices))]

    def _load(self, client, batch):
        """Repeats a load whose outcome is unknown, as the documents say, until it is acknowledged."""
        deadline = time.time() + HANG_SECONDS
        request = client.load(batch)
        if request.outcome in ("unknown", "killed"):
            while not request.complete and time.time() < deadline:
                time.sleep(1)
                request = client.load(batch)
        if request.complete:
            self._acknowledged.append((batch, request.reply["report"]["version"]))
        return request
