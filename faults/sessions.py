"""Pinned shells, queries that use chance and still have one answer, and statements that must only be explained."""

import workload
from clients.traffic import Traffic

KINDS = ("kill_executor", "kill_executors_in_turn", "kill_busy_gateway", "cut_off_clients", "kill_machine", "corrupt_shuffle")
# How often a shell reads its view.
READINGS = 20


class SessionTraffic(Traffic):
    def _habits(self):
        return [self._feed, self._choose, self._choose, self._run_shell, self._explain, self._run_night]

    def _choose(self, dice):
        self._query(dice.choice((self.connect, self.connect, self.command_line)), dice, workload.CHOOSING)
        self._stop.wait(0.5)

    def _run_shell(self, dice):
        self.command_line.shell("contents", self._earlier(dice.random())[1], READINGS)
        self._stop.wait(1)

    def _explain(self, dice):
        """The audit finds any version that this has expired."""
        self.connect.explain("CALL expire(1)")
        self._stop.wait(10)

    def _run_night(self, dice):
        name = f"night-{dice.getrandbits(32):08x}"
        self._night(name, sorted(workload.CHOOSING), cellMemory=self._memory(name))
        self._stop.wait(15)
