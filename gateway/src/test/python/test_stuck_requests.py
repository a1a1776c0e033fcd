"""A request whose thread will not come back is answered all the same."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Gateway, running
from pyspark.sql.connect import plan
from pyspark.sql.connect.dataframe import DataFrame
from pyspark.sql.connect.functions import col

pytestmark = pytest.mark.timeout(120)


class HastyGateway(Gateway):
    def settings(self):
        return super().settings() + "spark.hypercube.gateway.patience=600ms\nspark.hypercube.gateway.planningTimeout=4s\n"


@pytest.fixture(scope="module")
def hasty_gateway():
    yield from running(HastyGateway)


def unsent(spark, sql):
    return DataFrame(plan.SQL(sql), spark)


ENDLESS = f"'{'a' * 60}!' RLIKE '^(.*a){{30}}$'"
REQUESTS = {
    "parsing": lambda spark: spark.sql("SELECT " + "NOT (" * 100 + "1 IN (" + "1," * 300_000 + "1)" + ")" * 100),
    "analysis": lambda spark: spark.sql(f"VALUES ({ENDLESS})"),
    "schema": lambda spark: unsent(spark, f"VALUES ({ENDLESS})").schema,
    "local rows": lambda spark: spark.createDataFrame([("a" * 60 + "!",)], "s STRING")
    .select(col("s").rlike("^(.*a){30}$"))
    .collect(),
}


def test_planning_is_stopped_before_a_request_has_become_a_query(hasty_gateway):
    threads = ThreadPoolExecutor(len(REQUESTS))
    answers = {part: threads.submit(request, hasty_gateway.connect()) for part, request in REQUESTS.items()}
    for part, answer in answers.items():
        assert "[CANCELLED] Planning took longer" in str(answer.exception(timeout=90)), part
    while is_planning(hasty_gateway):
        pass


def is_planning(gateway):
    jstack = Path(gateway.process.args[0]).with_name("jstack")
    return b"org.apache.spark.sql.catalyst" in subprocess.check_output([jstack, str(gateway.process.pid)])


def test_a_gateway_that_has_lost_its_store_answers_every_request(hasty_gateway):
    """It comes last, since the gateway is of no use afterwards."""
    spark, store, pipe = hasty_gateway.connect(), hasty_gateway.folder / "store", hasty_gateway.folder / "pipe"
    os.mkfifo(pipe)
    # Opening the pipe shows that the request has begun. The sleep stands for a store's client that retries for minutes.
    stuck = (
        f"SELECT reflect('scala.io.Source', 'fromFile', '{pipe}', 'UTF-8'), "
        "reflect('java.lang.Thread', 'sleep', 600000L) FROM VALUES (1)"
    )
    answer = ThreadPoolExecutor().submit(unsent(spark, stuck).collect)
    with open(pipe, "w"):
        store.symlink_to(store)  # Nothing has been loaded, so there is no folder yet.
        assert "[OUTCOME_UNKNOWN]" in str(answer.exception(timeout=60))
        for ask in (lambda: unsent(spark, "SELECT 1").schema, lambda: spark.sql("SHOW TABLES")):
            with pytest.raises(Exception, match="GATEWAY_UNAVAILABLE"):
                ask()
