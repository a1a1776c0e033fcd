"""A night that is submitted with --detach, and the monitor that reads its log without being its client."""

import time
from collections.abc import Callable

from clients.command_line import CommandLine
from clients.traffic import Traffic
from history import HANG_SECONDS, Request

BETWEEN_LOOKS_SECONDS = 1.5


class DetachedNight:
    def __init__(self, traffic: Traffic, client: CommandLine, url: str, names: list[str], options: list[str]) -> None:
        self.name, self.url = url.rpartition("/")[2], url
        self._traffic, self._client = traffic, client
        folder, self._results = traffic.write_night(self.name, names, url)
        self.words = [folder, *options]
        self.log: dict = {}
        self._seen: set[str] = set()

    def detach(self) -> Request:
        return self._client.steer_night("detach", self.name, self.url, *self.words, "--detach")

    def follow(self) -> Request:
        return self._client.steer_night("follow", self.name, self.url, *self.words)

    def cancel(self) -> Request:
        return self._client.steer_night("cancel", self.name, self.url, "--cancel")

    def look(self, whole: bool = False) -> dict:
        """Reads the log, and the reports that it last called complete if they are new. Empty if that fails."""
        complete = {query["name"] for query in self.log.get("queries", []) if query["status"] == "complete"}
        survey = self._traffic.connect.survey(self.url, self._results if whole else sorted(complete - self._seen))
        found = survey.reply.get("found", {})
        self.log = found.get("summary") or self.log
        self._seen |= set(found.get("published", ()))
        return found

    def watch(self, until: Callable[[dict], object], seconds: float = HANG_SECONDS, whole: bool = False) -> dict:
        """Returns the first look whose log is as wanted, or nothing if none is in time."""
        deadline = time.time() + seconds
        while time.time() < deadline:
            if (found := self.look(whole)) and until(self.log):
                return found
            time.sleep(BETWEEN_LOOKS_SECONDS)
        return {}

    def run_unattended(self) -> Request:
        """Records it as a night like any other, whose reply is the log's last word."""
        with self._traffic.recorder.request("night", "nobody", name=self.name, url=self.url) as request:
            if not (start := self.detach()).complete:
                request.reply = start.reply
            elif self.watch(has_ended, 2 * HANG_SECONDS):
                report = {"status": self.log["status"], "error": self.log.get("error")}
                request.reply = {"outcome": report["status"], "report": report} | self.watch(has_ended, whole=True)
        return request


def has_ended(log: dict) -> bool:
    return log.get("status") in ("complete", "failed")
