"""A cluster's files, reached over WebHDFS, which needs neither a JVM nor a gateway."""

import http.client
import json
import urllib.request
from typing import Any

ROOT = "hdfs://hypercube"
TIMEOUT_SECONDS = 5


class WebHdfs:
    def __init__(self, namenodes: list[str]) -> None:
        self.namenodes = list(namenodes)
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read_json(self, url: str) -> Any:
        """The file's contents, or None if they cannot be had just now."""
        try:
            return json.loads(self._call("GET", url, "OPEN"))
        except (OSError, ValueError):
            return None

    def exists(self, url: str) -> bool:
        try:
            return bool(self._call("GET", url, "GETFILESTATUS"))
        except FileNotFoundError:
            return False

    def size_bytes(self, url: str) -> int:
        """The size of one copy of all files below the URL."""
        return json.loads(self._call("GET", url, "GETCONTENTSUMMARY"))["ContentSummary"]["length"]

    def delete(self, url: str) -> None:
        self._call("DELETE", url, "DELETE&recursive=true")

    def _call(self, method: str, url: str, operation: str) -> bytes:
        """A standby NameNode refuses, so each is tried in turn, beginning with the one that answered last."""
        failures = []
        for namenode in list(self.namenodes):
            address = f"http://{namenode}/webhdfs/v1{url.removeprefix(ROOT)}?op={operation}"
            try:
                with self.opener.open(urllib.request.Request(address, method=method), timeout=TIMEOUT_SECONDS) as reply:
                    self.namenodes.sort(key=lambda other: other != namenode)
                    return reply.read()
            except (OSError, http.client.HTTPException) as failure:
                if getattr(failure, "code", None) == http.HTTPStatus.NOT_FOUND:
                    raise FileNotFoundError(url) from failure
                failures.append(f"{namenode}: {failure}")
        raise OSError(f"{operation} of {url} failed at every NameNode: {failures}")
