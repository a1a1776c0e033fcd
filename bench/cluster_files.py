"""A cluster's files, reached by `hypercube cluster fs`, whether the cluster is secure or not."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from engine import Engine

ROOT = "hdfs://hypercube"


class ClusterFiles(Engine):
    """Each call starts a JVM, and takes a second or two."""

    def read_json(self, url: str) -> Any:
        """The file's contents, or None if they cannot be had just now."""
        try:
            return json.loads(self._fs("-cat", url))
        except (SystemExit, ValueError):
            return None

    def finished_folders(self, url: str) -> set[str]:
        """The names of the folders directly below the URL whose writing has ended."""
        self._fs("-mkdir", "-p", url)
        marks = self._fs("-find", url, "-name", "_SUCCESS").split()
        return {mark.removeprefix(f"{url}/").partition("/")[0] for mark in marks}

    def size_bytes(self, url: str) -> int:
        """The size of one copy of all files below the URL."""
        return int(self._fs("-du", "-s", url).split()[0])

    def delete(self, *urls: str) -> None:
        self._fs("-rm", "-r", "-f", "-skipTrash", *urls)

    def fetch(self, urls: list[str], folder: Path) -> None:
        if not urls:
            sys.exit(f"There is nothing to copy into {folder}.")
        folder.mkdir(parents=True)
        self._fs("-get", "-t", "8", *urls, folder.resolve().as_uri())

    def _fs(self, *words: str) -> str:
        process = self._launch("cluster", "fs", *self.place, "--", *words, stdin=subprocess.DEVNULL)
        return str(self.output(process).decode())
