"""The running cluster of a large run, as its file and `cluster status` show it."""

import contextlib
import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from cluster_file import ClusterFile
from cluster_files import ClusterFiles
from engine import Engine

PROBLEMS_SHOWN = 10


class LargeCluster:
    """Its gateways and its figures are known once `await_workers` has returned."""

    def __init__(self, config: Path, work: Path, settings: list[str]) -> None:
        if not config.is_file():
            sys.exit(f"There is no cluster's file at {config}.")
        self.file = ClusterFile(config)
        if "scratch" not in self.file.entries:
            sys.exit(f"Give `scratch` a folder in {config}, on another disk than `data`: spills could fill that one.")
        self.trust = ""
        if secrets := self.file.secrets_folder():
            if not (secrets / "operator.token").is_file():
                sys.exit(f"A large run is an operator's, and {secrets} has no operator.token. See `cluster keys`.")
            os.environ["HYPERCUBE_TOKEN"] = (secrets / "operator.token").read_text().strip()
            self.trust = f"/;ca={secrets / 'gateway.crt'}"
        self.admin = Engine(["--config", config], work)
        self.system = Engine([], work, settings)
        self.files = ClusterFiles(["--config", config], work)
        self.nodes: set[str] = set()
        self.machines = self.cores = 0
        self.latest_load_key = ""

    @contextlib.contextmanager
    def limited_to(self, seconds: float) -> Iterator[None]:
        with self.admin.limited_to(seconds), self.system.limited_to(seconds), self.files.limited_to(seconds):
            yield

    def await_workers(self, least: int | None, grace_seconds: float, old_nodes: set[str]) -> None:
        """Waits for a whole cluster that has an executor on every worker, and none of the old nodes.

        With `least`, a ready cluster will do once it has had so many executors for `grace_seconds`.
        """
        status = self._await_status(least, grace_seconds, old_nodes)
        self.nodes = nodes_in(status)
        self.machines = len(machines_with("executor", status))
        gateways = ",".join(urlsplit(url).netloc for url in status["gateways"])
        self.system.place = ["--connect", f"sc://{gateways}{self.trust}"]
        gateway, *versions = self.system.shell(["CALL gateway()", "CALL versions()"])
        self.cores = gateway["cores"] * self.machines // gateway["machines"]
        if versions:
            self.latest_load_key = max(versions, key=lambda version: version["version"]).get("key") or ""

    def nodes_now(self) -> set[str]:
        return nodes_in(self.admin.run("cluster", "status"))

    def _await_status(self, least: int | None, grace_seconds: float, old_nodes: set[str]) -> Any:
        obstacle, had_too_few_at = "It has not answered.", time.monotonic()
        while not self.admin.is_late():
            with contextlib.suppress(SystemExit):  # The log has the cause, and the next look may succeed.
                status = self.admin.run("cluster", "status")
                working, workers = (len(machines_with(role, status)) for role in ("executor", "worker"))
                left_over = sorted(old_nodes & nodes_in(status))
                has_enough = least and status["ready"] and working >= least and not left_over
                if not has_enough:
                    had_too_few_at = time.monotonic()
                is_whole = status["whole"] and working >= max(workers, least or 0) and not left_over
                if is_whole or (has_enough and time.monotonic() - had_too_few_at >= grace_seconds):
                    return status
                problems = [f"node {node} has not been restarted" for node in left_over] + status["problems"]
                obstacle = f"It has {working} of {least or workers} executors. {problems[:PROBLEMS_SHOWN]}"
            time.sleep(1)
        sys.exit(f"The cluster was not ready in time. {obstacle} See {self.admin.log}.")


def processes(role: str, status: dict[str, Any]) -> list[dict[str, Any]]:
    return [process for process in status["processes"] if process["role"] == role]


def machines_with(role: str, status: dict[str, Any]) -> set[str]:
    return {process["machine"] for process in processes(role, status)}


def nodes_in(status: dict[str, Any]) -> set[str]:
    """A node that has been started again counts as another."""
    return {f"{process['machine']} {process['pid']}" for process in processes("node", status)}
