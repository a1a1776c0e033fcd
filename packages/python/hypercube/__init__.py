"""Many-table joins in one shuffle round, and nights of thousands of queries, on your own Spark."""

from typing import TYPE_CHECKING

from hypercube.calls import Estimate, Night, NightQuery, explain, night, result_changes, results
from hypercube.installation import EXTENSION, JAR, configure

if TYPE_CHECKING:
    from hypercube.dbapi import Connection

__all__ = [
    "EXTENSION",
    "JAR",
    "Estimate",
    "Night",
    "NightQuery",
    "configure",
    "connect",
    "explain",
    "night",
    "result_changes",
    "results",
]


def connect(url: str, *, token: str | None = None, ca: str | None = None) -> "Connection":
    """Opens a DB-API connection to a gateway, such as hypercube://gateway:15002. See `hypercube.dbapi.connect`."""
    from hypercube import dbapi  # It needs gRPC, which a Spark of one's own may lack.

    return dbapi.connect(url, token=token, ca=ca)
