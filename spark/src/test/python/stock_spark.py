"""The extension jar and one setting make a stock Spark run a cyclic join as one round.

    python stock_spark.py JAR [EDGES]
"""

import sys
import tempfile
import time

from pyspark.sql import SparkSession

jar, edges = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 300_000
spark = (
    SparkSession.builder.config("spark.jars", jar)
    .config("spark.sql.extensions", "hypercube.spark.HypercubeExtension")
    .config("spark.sql.planChangeValidation", True)
    .getOrCreate()
)

TRIANGLES = """
    SELECT count(*), sum(length(a.fan || c.idol))
    FROM follows a JOIN follows b ON b.fan = a.idol JOIN follows c ON c.fan = b.idol AND c.idol = a.fan"""


def timed(sql):
    start = time.monotonic()
    return spark.sql(sql).collect(), time.monotonic() - start


with tempfile.TemporaryDirectory() as folder:
    users = edges // 50
    spark.sql(f"""
        SELECT 'user' || pmod(xxhash64(id, 1), {users}) AS fan, 'user' || pmod(xxhash64(id, 2), {users}) AS idol
        FROM range({edges})""").write.parquet(f"{folder}/follows")
    spark.read.parquet(f"{folder}/follows").createTempView("follows")

    plan = spark.sql(f"EXPLAIN {TRIANGLES}").first()[0]
    assert "One round" in plan, plan
    assert spark.sql("SELECT * FROM rings(TABLE(follows), 'fan', 'idol')").take(1)
    answer, seconds = timed(TRIANGLES)
    spark.conf.set("spark.hypercube.enabled", "false")
    expected, pairwise_seconds = timed(TRIANGLES)
    assert answer == expected, (answer, expected)
    print(f"{edges:,} edges: {seconds:.1f} s with the extension, {pairwise_seconds:.1f} s without")
