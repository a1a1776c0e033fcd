"""One benchmark's results: a folder that holds every answer that was timed, and the ratios that they earn."""

import functools
import json
import statistics
import sys
import time

import tables

DATA_OPTIONS = ("workload", "transfers", "scale", "seed")


class Record:
    def __init__(self, folder, options, facts):
        self.folder, self.options, self.facts = folder, options, facts

    @staticmethod
    def new(options):
        folder = options.work / f"{options.benchmark}-{time.strftime('%Y%m%d-%H%M%S')}"
        folder.mkdir(parents=True)
        data = {name: value for name, value in vars(options).items() if name in DATA_OPTIONS}
        facts = {"command": sys.argv, "data": data, "answers": {}, "ratios": []}
        return Record(folder, options, facts)

    @staticmethod
    def at(folder, options):
        facts = json.loads((folder / "record.json").read_text())
        vars(options).update(facts["data"])
        return Record(folder, options, facts)

    def expect(self, result, sql):
        """Notes that the folder `result` claims to answer `sql` over the generated tables."""
        self.facts["answers"][str(result.relative_to(self.folder))] = sql
        self._save()

    def ratio(self, label, tops, bottoms):
        """The ratio of two medians. With several runs, also the ratios of the most distant runs."""
        line = f"{label}: {statistics.median(tops) / statistics.median(bottoms):.3f}"
        if len(tops) > 1 or len(bottoms) > 1:
            line += f" (runs give {min(tops) / max(bottoms):.3f} to {max(tops) / min(bottoms):.3f})"
        self.figure(line)

    def figure(self, line):
        self.facts["ratios"].append(line)
        self._save()

    @functools.cached_property
    def answers(self):
        from answers import KeptAnswers  # Needs DuckDB, which --no-check does without.

        return KeptAnswers(tables.of(self.options), self.options.duckdb_memory)

    def check(self):
        """Exits if an answer is wrong."""
        answers = self.facts["answers"]
        wrong = [name for name, sql in answers.items() if not self.answers.check(sql, self.folder / name)]
        if wrong:
            sys.exit(f"{len(wrong)} of {len(answers)} answers are wrong, so no ratio counts.")
        print(f"\nAll {len(answers)} answers match DuckDB. They are in {self.folder}.")

    def finish(self, checked=True):
        """Prints the ratios, unless an answer is wrong."""
        answers = self.facts["answers"]
        if checked:
            self.check()
        else:
            print(f"\nNOT CHECKED: {len(answers)} answers. Run `bench/run check {self.folder}`, here or on a copy.")
        print(*self.facts["ratios"], sep="\n")

    def _save(self):
        (self.folder / "record.json").write_text(json.dumps(self.facts))
