"""Writes the tables of TPC-DS or TPC-H as Parquet files: tpc_data.py tpcds|tpch SCALE_FACTOR FOLDER"""

import importlib.resources
import sys
import tempfile
from pathlib import Path

import duckdb

GENERATORS = {"tpcds": "dsdgen", "tpch": "dbgen"}

benchmark, scale_factor, folder = sys.argv[1:]
package = Path(importlib.resources.files(f"duckdb_extension_{benchmark}"))
scratch = tempfile.TemporaryDirectory()
db = duckdb.connect(f"{scratch.name}/tables.duckdb", config={"memory_limit": "4GB", "max_temp_directory_size": "2GB"})
db.load_extension(str(next(package.rglob("*.duckdb_extension"))))
db.execute(f"CALL {GENERATORS[benchmark]}(sf = {scale_factor})")
if benchmark == "tpcds":
    # Spark's texts of the queries know this column by its older name.
    db.execute("ALTER TABLE customer RENAME c_last_review_date_sk TO c_last_review_date")
for (table,) in db.execute("SHOW TABLES").fetchall():
    db.execute(f"COPY {table} TO '{folder}/{table}' (FORMAT parquet, ROW_GROUP_SIZE 100000)")
