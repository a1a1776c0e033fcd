"""Holds that a change reads one draw of a subquery that chooses its rows, although executors die between its readings.

Two draws would change too few rows, or lose and double some, since a change finds its files and then rewrites them.
"""

import contextlib

import catalogue
import wide
from clients.connect import Session, in_background
from history import HANG_SECONDS
from lab import debugger, processes
from lab.system import Missed, observe

SETTINGS = (f"spark.executor.extraJavaOptions={debugger.AGENT}",)
ROWS, CHOSEN = 20_000, 10
# The order in which a shuffle's blocks arrive decides each choice.
MIXED = "(SELECT /*+ REPARTITION(3, id) */ id FROM source)"
LIMITED = f"SELECT id FROM {MIXED} LIMIT {CHOSEN}"
PLACE = f"row_number() OVER (PARTITION BY id % {CHOSEN} ORDER BY 0)"
NUMBERED = f"SELECT id FROM (SELECT id, {PLACE} AS n FROM source) WHERE n = 1"
TIED = f"SELECT id FROM {MIXED} ORDER BY id % 2 LIMIT {CHOSEN}"
UNCHANGED = (ROWS, ROWS, 0)
# With the rows, distinct ids and marks that each must leave.
CHANGES = {
    f"UPDATE target SET mark = 1 WHERE id IN ({NUMBERED})": (ROWS, ROWS, CHOSEN),
    f"DELETE FROM target WHERE id IN ({LIMITED})": (ROWS - CHOSEN, ROWS - CHOSEN, 0),
    f"MERGE INTO target t USING ({TIED}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET mark = 1": (ROWS, ROWS, CHOSEN),
}


def attempt(scene: catalogue.Scene, spark: Session, change: str, deaths: int, fatal_read: int) -> tuple[int, str]:
    """Kills so many executors at that read of stored rows, the reader first. Gives the reads, and any error."""
    cluster = scene.cluster
    observe(lambda: spark.sql("CALL gateway()").first().executors == len(cluster.machines), "too few", HANG_SECONDS)
    spark.sql("CREATE OR REPLACE TABLE target AS SELECT id, 0 AS mark FROM source")
    with contextlib.closing(wide.Ambush(scene, wide.MOMENTS["stored_rows"])) as ambush:
        ambush.await_readiness()
        outcome, reads = in_background(lambda: spark.sql(change)), 0
        for held in ambush.until(outcome.done):
            reads += 1
            if reads == fatal_read:
                others = [pid for name in cluster.machines for pid in cluster.executors(name) if pid != held.point.pid]
                processes.kill([held.point.pid, *others][:deaths])
                break
            held.point.let_pass()
    if reads < max(1, fatal_read):
        raise Missed(f"stored rows were read only {reads} times: {outcome.exception(HANG_SECONDS)}")
    return reads, str(outcome.exception(HANG_SECONDS) or "")


def each_change_reads_one_draw(scene: catalogue.Scene) -> bool:
    """A calm run counts the reads. One death must cost only time, and all may fail the change whole."""
    spark = Session(scene.cluster.gateways()[0])
    # One exchange would serve every copy of the subquery, and leave a single reading.
    spark.conf.set("spark.sql.exchange.reuse", "false")
    spark.sql(f"CREATE TABLE source AS SELECT id FROM range(0, {ROWS}, 1, 16)")
    held = []
    for change, expected in CHANGES.items():
        fatal_read = 0
        for deaths in (0, 1, len(scene.cluster.machines)):
            reads, error = attempt(scene, spark, change, deaths, fatal_read)
            fatal_read = fatal_read or reads // 2 + 1
            left = tuple(spark.sql("SELECT count(*), count(DISTINCT id), sum(mark) FROM target").first())
            held.append(deaths > 1 and "WORKERS_LOST" in error and left == UNCHANGED if error else left == expected)
            print(f"{change.split()[0]}, {deaths} killed at read {reads}: left {left}", error.partition("\n")[0])
    print(f"{held.count(True)} passed, {held.count(False)} failed")
    return all(held)
