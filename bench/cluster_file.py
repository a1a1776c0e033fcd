"""The few entries of a cluster's file that the benchmarks need. docs/operating/cluster.md describes the file."""

from pathlib import Path


class ClusterFile:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        lines = (line.partition("=") for line in path.read_text().splitlines() if not line.lstrip().startswith("#"))
        self.entries = {key.strip(): value.strip() for key, _, value in lines}

    def data_folder(self, machine: str) -> Path:
        return (self.path.parent / self.entries.get("data", "/var/lib/hypercube") / machine).resolve()

    def scratch_folder(self, machine: str) -> Path:
        scratch = self.entries.get("scratch")
        return (self.path.parent / scratch / machine).resolve() if scratch else self.data_folder(machine)

    def secrets_folder(self) -> Path | None:
        """None for a cluster without security."""
        is_secure = self.entries.get("secure") != "false"
        return self.path.parent / self.entries.get("secrets", "secrets") if is_secure else None
