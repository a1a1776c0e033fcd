"""A feed that never pauses, beside statements, compactions, expiry and backups."""

import random
from collections.abc import Callable

import retention
import rolling
import workload


class FeedTraffic(rolling.RollingTraffic):
    def _habits(self) -> list[Callable[[random.Random], None]]:
        return [*super()._habits(), self._compact]

    def _append(self, dice: random.Random) -> None:
        retention.ExpiringTraffic._append(self, dice)

    def _compact(self, dice: random.Random) -> None:
        """To the checker it is a statement that changes no row."""
        key, nothing = f"compact-{next(self._numbers)}", "DELETE FROM transfers WHERE false"
        change = workload.Change(key, "transfers", nothing, compacts=True)
        self._load(dice.choice((self.connect, self.connect, self.command_line)), change)
        self._stop.wait(dice.uniform(2, 8))
