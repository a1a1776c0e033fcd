"""Times TPC-H or TPC-DS on PySpark with the extension on and off, in turn. See README.md."""

import argparse
import re
import time
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import psutil
from pyspark.sql import SparkSession

TEXTS = Path.home() / ".m2/repository/org/apache/spark/spark-sql_2.13/4.1.4/spark-sql_2.13-4.1.4-tests.jar"
OFF = {"spark.hypercube.enabled": "false", "spark.hypercube.fixes": "false"}
MOST_RATIO, MOST_MORE_SECONDS = 1.15, 0.2
# Joins of which Spark reads only a part, or shuffles nothing. `monthly` is the orders, partitioned by month.
SHORTCUTS = {
    "pruned": "SELECT sum(o_totalprice) FROM monthly JOIN nation ON month = n_nationkey WHERE n_name = 'PERU'",
    "one-row": "SELECT count(*) FROM orders JOIN (SELECT max(s_acctbal) m FROM supplier) ON o_totalprice < m",
    "limit": "SELECT 1 FROM lineitem JOIN nation ON l_linenumber = n_nationkey LIMIT 10",
}


class Run(NamedTuple):
    seconds: float
    cpu_seconds: float
    rows: int


def session(site: SparkSession, data: Path, settings: dict[str, str]) -> SparkSession:
    spark = site.newSession()
    for name, value in settings.items():
        spark.conf.set(name, value)
    for table in data.iterdir():
        spark.read.parquet(str(table)).createTempView(table.name)
    return spark


def queries(benchmark: str) -> Iterator[tuple[str, str]]:
    with zipfile.ZipFile(TEXTS) as jar:
        for name in sorted(jar.namelist()):
            if re.fullmatch(rf"{benchmark}/\w+\.sql", name):
                yield Path(name).stem, jar.read(name).decode()
    if benchmark == "tpch":
        yield from SHORTCUTS.items()


def run(spark: SparkSession, sql: str) -> Run:
    def cpu_seconds() -> float:
        return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))

    began, used = time.monotonic(), cpu_seconds()
    rows = spark.sql(sql).collect()
    return Run(time.monotonic() - began, cpu_seconds() - used, len(rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["tpch", "tpcds"])
    parser.add_argument("data", type=Path, help="what tpc_data.py has written")
    parser.add_argument("--jar", default="packages/target/hypercube-spark-runtime-0.1.0.jar")
    parser.add_argument("--queries", default=".*", metavar="REGEX")
    parser.add_argument("--runs", type=int, default=3, help="of each variant; the quickest counts")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="for the extension's session")
    options = parser.parse_args()
    settings = {
        "spark.jars": options.jar,
        "spark.sql.extensions": "hypercube.runtime.RuntimeExtension",
        "spark.driver.memory": "6g",
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.log.level": "ERROR",
    }
    site = SparkSession.builder.master("local[*]").config(map=settings).getOrCreate()
    if options.benchmark == "tpch":
        orders = site.read.parquet(str(options.data / "orders"))
        monthly = orders.selectExpr("*", "(year(o_orderdate) - 1992) * 12 + month(o_orderdate) AS month")
        monthly.repartition("month").write.parquet(str(options.data / "monthly"), "ignore", "month")
    plain = session(site, options.data, OFF)
    ours = session(site, options.data, dict(pair.split("=", 1) for pair in options.set))
    print("query     Spark s  ours s  Spark CPU  our CPU")
    for name, sql in queries(options.benchmark):
        if re.fullmatch(options.queries, name):
            turns = [(run(plain, sql), run(ours, sql)) for _ in range(options.runs)]
            off, on = (min(runs) for runs in zip(*turns, strict=True))
            assert off.rows == on.rows, f"{name} gave {on.rows} rows in place of {off.rows}"
            verdict = "SLOWER" if on.seconds > MOST_RATIO * off.seconds + MOST_MORE_SECONDS else ""
            times = f"{off.seconds:8.2f} {on.seconds:7.2f} {off.cpu_seconds:10.1f} {on.cpu_seconds:8.1f}"
            print(f"{name:8} {times}  {verdict}", flush=True)


if __name__ == "__main__":
    main()
