"""Many-table joins in one shuffle round, and nights of thousands of queries, on your own Spark."""

from hypercube.calls import Estimate, Night, NightQuery, explain, night, result_changes, results
from hypercube.installation import EXTENSION, JAR, configure

__all__ = [
    "EXTENSION",
    "JAR",
    "Estimate",
    "Night",
    "NightQuery",
    "configure",
    "explain",
    "night",
    "result_changes",
    "results",
]
