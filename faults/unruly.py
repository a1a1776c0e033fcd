"""Bad, endless and greedy queries beside the good ones, which they must not harm."""

import random
import time

import nemesis
import workload
from clients.traffic import Traffic

KINDS = ("kill_executor", "freeze_executor", "kill_machine", "isolate_machine")
# By default a gateway takes a part of this computer's memory, and a large one would have room for a greedy query.
SETTINGS = ("gateway.memory = 1500m",)
# After how long the client of an endless query is killed.
ENDLESS_SECONDS = (3, 20)


class UnrulyTraffic(Traffic):
    def __init__(self, *arguments, names=tuple(workload.UNRULY)):
        super().__init__(*arguments)
        self._names = names

    def _habits(self):
        return [self._analyse, self._feed, self._script, self._compound, self._misbehave, self._run_night]

    def _misbehave(self, dice):
        for name in dice.sample(self._names, len(self._names)):
            if not self._stop.wait(2):
                self.command_line.unruly(name, dice.uniform(*ENDLESS_SECONDS) if name.startswith("endless") else None)

    def _run_night(self, dice):
        """A night would never end with an endless query."""
        name = f"night-{dice.getrandbits(32):08x}"
        folder = self.recorder.folder / "nights" / name / workload.UNRULY_ANALYST
        folder.mkdir(parents=True)
        finite = [query for query in self._names if not query.startswith("endless")]
        for query in dice.sample(finite, min(3, len(finite))):
            (folder / f"{query}.sql").write_text(workload.UNRULY[query])
        compound = random.Random(name).sample(sorted(workload.COMPOUND), 2)
        self._night(name, dice.sample(sorted(workload.QUERIES), 4) + compound, cellMemory=self._memory(name))
        self._stop.wait(10)


class PatientNemesis(nemesis.Nemesis):
    """Leaves the cluster alone before each fault, so that no fault excuses the harm that a query does."""

    CALM_SECONDS = 45

    def _episode(self, step):
        time.sleep(self.CALM_SECONDS)
        return super()._episode(step)
