"""A request whose thread will not come back is answered all the same."""

import os
import subprocess
import time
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
# One takes about 2 s, so only many are sure to outlast the limit on a fast machine.
SLOW_TO_PARSE = "NOT (" * 100 + "1 IN (" + "1," * 300_000 + "1)" + ")" * 100
REQUESTS = {
    "parsing": lambda spark: spark.sql("SELECT " + ", ".join([SLOW_TO_PARSE] * 12)),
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
    return b"org.apache.spark.sql.catalyst" in stacks_of(gateway)


def stacks_of(gateway):
    jstack = Path(gateway.process.args[0]).with_name("jstack")
    return subprocess.check_output([jstack, str(gateway.process.pid)])


def test_an_analyst_plans_no_more_requests_at_once_than_they_may_run(gateway, add_user):
    """A burst that is large enough to defeat the limits would cripple the tests' machine, so this shows only what lets it in."""
    hasty, most = gateway.connect(add_user("twin_planner", ", queries => 1")), 0
    with ThreadPoolExecutor() as threads:
        answers = [threads.submit(hasty.sql, f"VALUES ({ENDLESS})") for _ in range(2)]
        deadline = time.monotonic() + 30
        while most < 2 and time.monotonic() < deadline:
            most = max(most, sum(b"RLike" in stack for stack in stacks_of(gateway).split(b"\n\n")))
        while not all(answer.done() for answer in answers):
            hasty.interruptAll()
    assert most == 1, f"{most} requests plan at once"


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
