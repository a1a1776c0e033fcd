"""A night whose query `gated` waits at a named pipe until this process is killed: SETTINGS QUERIES OUT PIPE"""

import json
import sys
from pathlib import Path

import hypercube
from pyspark.sql import SparkSession

settings, queries, out, pipe = sys.argv[1:]
spark = hypercube.configure(SparkSession.builder.config(map=json.loads(settings))).getOrCreate()
spark.udf.register("gate", lambda value: len(Path(pipe).read_bytes()) + value, "bigint")
sys.exit(f"The night was not held up: {hypercube.night(spark, queries, out).queries}")
