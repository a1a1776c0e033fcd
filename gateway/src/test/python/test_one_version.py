"""A request reads one version, however many plans Spark makes for it, while appends go on.

Append number n adds the row (k = n, channel = 'cn') to `payments`. So a version has as many rows as it has channels, and
a request that takes the channels from one version and the rows from another does not.
"""

import threading
import uuid

import pytest
from pyspark.sql import functions as F

# Requests of each kind during which an append must have been published.
OVERLAPS = 4
COUNT = "(SELECT count(*) FROM payments)"


class Appender(threading.Thread):
    def __init__(self, gateway):
        super().__init__(daemon=True)
        self.folder, self.session = gateway.folder, gateway.connect()
        self.published, self.stopped = 0, False
        self.append()

    def append(self):
        file = self.folder / f"payment-{self.published}.csv"
        file.write_text(f"k,channel\n{self.published},c{self.published}\n")
        self.session.sql("CALL load(map('payments', array(:file)), append => true)", {"file": str(file)})
        self.published += 1

    def run(self):
        while not self.stopped:
            self.append()


@pytest.fixture(scope="module")
def appender(open_gateway):
    started = Appender(open_gateway)
    started.start()
    yield started
    started.stopped = True
    started.join()


def rows_and_channels(pivoted):
    rows = pivoted.collect()
    return len(rows), len(rows[0]) - 1


def pivot_of(payments):
    return payments.groupBy("k").pivot("channel").count()


def pivot(spark, folder):
    return rows_and_channels(pivot_of(spark.table("payments")))


def pivot_of_an_earlier_view(spark, folder):
    spark.table("payments").createOrReplaceTempView("earlier")
    return rows_and_channels(pivot_of(spark.table("earlier")))


def pivot_from_the_plan_cache(spark, folder):
    spark.conf.set("spark.connect.session.planCache.enabled", "true")
    payments = spark.table("payments")
    payments.schema
    return rows_and_channels(pivot_of(payments))


def pivot_that_is_written(spark, folder):
    out = str(folder / str(uuid.uuid4()))
    pivot_of(spark.table("payments")).write.parquet(out)
    return rows_and_channels(spark.read.parquet(out))


def transpose(spark, folder):
    payments = spark.table("payments")
    row = payments.select("channel", "k").transpose().crossJoin(payments.agg(F.count("*"))).first()
    return row[-1], len(row) - 2


def crosstab(spark, folder):
    return rows_and_channels(spark.table("payments").crosstab("k", "channel"))


def summary_beside_a_pivot(spark, folder):
    payments = spark.table("payments")
    row = pivot_of(payments).crossJoin(payments.select("k").summary("count")).first()
    return int(row[-1]), len(row) - 3


def script(spark, folder):
    return spark.sql(f"""BEGIN
        DECLARE early, late BIGINT;
        SET early = {COUNT};
        EXECUTE IMMEDIATE 'SELECT {COUNT}' INTO late;
        SELECT early, late, {COUNT};
        END""").first()


def script_that_names_a_column_by_a_query(spark, folder):
    return spark.sql(f"""BEGIN
        DECLARE name STRING;
        SET name = 'c' || {COUNT};
        CALL show('SELECT {COUNT}');
        SELECT CAST(substr(name, 2) AS BIGINT), count(IDENTIFIER(substr(name, 1, 1) || 'hannel')) FROM payments;
        END""").first()


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "counts",
    [
        pivot,
        pivot_of_an_earlier_view,
        pivot_from_the_plan_cache,
        pivot_that_is_written,
        transpose,
        crosstab,
        summary_beside_a_pivot,
        script,
        script_that_names_a_column_by_a_query,
    ],
)
def test_a_request_reads_one_version(open_gateway, appender, counts):
    spark = open_gateway.connect()
    overlaps = 0
    while overlaps < OVERLAPS:
        assert appender.is_alive()
        before = appender.published
        seen = set(counts(spark, open_gateway.folder))
        assert len(seen) == 1, "the request read several versions"
        assert seen.pop() >= before, "the request read a version older than an acknowledged load"
        overlaps += appender.published > before


@pytest.mark.timeout(300)
def test_a_cached_table_does_not_hold_a_later_request_back(open_gateway, appender):
    spark = open_gateway.connect()
    spark.sql("CACHE TABLE payments")
    cached = spark.table("payments").count()
    while appender.published <= cached:
        assert appender.is_alive()
        spark.sql("CALL gateway()")
    assert spark.table("payments").count() > cached
    spark.sql("CLEAR CACHE")


@pytest.mark.timeout(300)
def test_a_script_moves_to_another_version_when_it_says_so(open_gateway):
    spark = open_gateway.connect()
    (open_gateway.folder / "own.csv").write_text("x\n1\n")
    load = f"CALL load(map('own', array('{open_gateway.folder}/own.csv')), append => true)"
    first = spark.sql(load).first().version
    steps = [
        "SELECT 0",
        load,
        f"CALL pin({first})",
        "CALL unpin()",
        f"EXECUTE IMMEDIATE 'SET spark.hypercube.version = {first}'",
        "EXECUTE IMMEDIATE 'RESET spark.hypercube.version'",
    ]
    body = "".join(f"{step}; SET seen = seen || (SELECT count(*) FROM own);" for step in steps)
    assert spark.sql(f"BEGIN DECLARE seen = ''; {body} SELECT seen; END").first()[0] == "121212"


def test_a_view_of_a_pivot_fails_once_its_values_change(open_gateway):
    spark = open_gateway.connect()

    def append(channel):
        file = open_gateway.folder / f"{channel}.csv"
        file.write_text(f"k,channel\n1,{channel}\n")
        spark.sql("CALL load(map('spent', array(:file)), append => true)", {"file": str(file)})

    append("card")
    spent = spark.table("spent")
    pivot_of(spent).createTempView("by_name")
    spent.groupBy("k").pivot("channel", ["card"]).count().createTempView("listed")
    spent.crosstab("k", "channel").createTempView("crossed")
    append("card")
    assert [spark.table(view).first().card for view in ("by_name", "crossed")] == [2, 2]
    append("cash")
    for view in ("by_name", "crossed"):
        with pytest.raises(Exception, match="TABLE_CHANGED"):
            spark.table(view).collect()
    assert spark.table("listed").first().card == 2


def test_a_view_of_a_dataframe_follows_a_stored_view(open_gateway):
    spark = open_gateway.connect()
    file = open_gateway.folder / "fees.csv"
    file.write_text("fee\n1\n")
    load = f"CALL load(map('fees', array('{file}')), append => true)"
    both = "SELECT (FROM by_name), (FROM by_text), (FROM total)"
    spark.sql(load)
    spark.sql("CREATE VIEW total AS SELECT sum(fee) AS fee FROM fees")
    spark.table("total").createTempView("by_name")
    spark.sql("FROM total").createTempView("by_text")
    spark.sql(load)
    assert list(spark.sql(both).first()) == [2, 2, 2]
    spark.sql("CREATE OR REPLACE VIEW total AS SELECT sum(fee * 10) AS fee FROM fees")
    assert list(spark.sql(both).first()) == [20, 20, 20]
