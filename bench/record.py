"""One benchmark's results: a folder that holds every answer that was timed, and the ratios that they earn."""

import functools
import json
import statistics
import sys
import time

import engine


class Record:
    def __init__(self, folder, work, facts):
        self.folder, self.work, self.facts = folder, work, facts

    @staticmethod
    def new(options):
        folder = options.work / f"{options.benchmark}-{time.strftime('%Y%m%d-%H%M%S')}"
        folder.mkdir(parents=True)
        facts = {"command": sys.argv, "transfers": options.transfers, "seed": options.seed, "answers": {}, "ratios": []}
        return Record(folder, options.work, facts)

    @staticmethod
    def at(folder, work):
        return Record(folder, work, json.loads((folder / "record.json").read_text()))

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
    def oracle(self):
        from oracle import Oracle  # Needs DuckDB, which --no-check does without.

        return Oracle(engine.local_data(self.work, self.facts["transfers"], self.facts["seed"]))

    def finish(self, checked=True):
        """Prints the ratios, unless an answer is wrong."""
        answers = self.facts["answers"]
        if checked:
            differences = {name: self.oracle.difference(sql, self.folder / name) for name, sql in answers.items()}
            wrong = {name: difference for name, difference in differences.items() if any(difference)}
            for name, (missing, extra) in wrong.items():
                print(f"WRONG {self.folder / name}: {missing:,} rows missing, {extra:,} too many")
            if wrong:
                sys.exit(f"{len(wrong)} of {len(answers)} answers are wrong, so no ratio counts.")
            print(f"\nAll {len(answers)} answers match DuckDB. They are in {self.folder}.")
        else:
            print(f"\nNOT CHECKED: {len(answers)} answers. Run `bench/run check {self.folder}`, here or on a copy.")
        print(*self.facts["ratios"], sep="\n")

    def _save(self):
        (self.folder / "record.json").write_text(json.dumps(self.facts))
