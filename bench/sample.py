"""Drawing a sample of a varied night's results where they lie, small enough to carry away and check.

A result's sample is all of its rows whose origin, `src`, is below a bound. Account numbers are spread evenly, so that
is a fair share of the accounts. It does not depend on what the result holds, so a missing row can be noticed. Besides,
every row of planted transfers alone goes into a digest. Both come from plain scans: the cluster runs no join for them.
"""

import json
import math
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import url2pathname

from engine import Engine

ROWS_EACH = 400
FIRST_ACCOUNT, ACCOUNT_RANGE = 4_000_000_000_000_000, 10**12
HOPS = [f"hop{number}" for number in range(1, 9)]
# Every column that a varied night's result can have.
COLUMNS = dict.fromkeys([*HOPS, "src", "dst", "hits", "rings"], "BIGINT") | {
    "amount": "DECIMAL(12, 2)",
    "latest": "TIMESTAMP_NTZ",
    **dict.fromkeys(["sent", "arrived", "moved"], "DECIMAL(22, 2)"),
    **dict.fromkeys(["channel", "origin", "via"], "STRING"),
}
# The same text in Spark and in DuckDB. Both leave a NULL out of concat_ws.
ROW_HASH = f"substr(md5(concat_ws(' ', {', '.join(HOPS)}, src, amount)), 1, 10)"
READ_FILES = "SET spark.sql.runSQLOnFiles = true"  # On a secure cluster, only an operator may say so.
ALL_PLANTED = f"greatest({', '.join(f'{hop} % 10000' for hop in HOPS)}) < 20"


def bound(result_rows: int, rows_each: int) -> int:
    """Bounds halve, so that many results share one."""
    halvings = max(0, math.ceil(math.log2(max(result_rows, 1) / rows_each)))
    return FIRST_ACCOUNT + (ACCOUNT_RANGE >> halvings)


def copy_local(url: str, folder: Path) -> None:
    shutil.copytree(url2pathname(urlsplit(url).path), folder)


def draw(
    system: Engine,
    out: str,
    result_rows: dict[str, int],
    folder: Path,
    rows_each: int = ROWS_EACH,
    fetch: Callable[[str, Path], object] = copy_local,
) -> str:
    """Samples the night at the URL `out`. `result_rows` has the rows that each complete query reported, by its name.
    `fetch` copies a folder from beside `out` to this machine.

    Gives a digest of all their rows, which any other run of the same night over the same data must have too.
    """
    shutil.rmtree(folder, ignore_errors=True)
    drawn = f"{out}-sample-{time.time_ns()}"
    names_by_bound: dict[int, list[str]] = {}
    for name, count in result_rows.items():
        names_by_bound.setdefault(bound(count, rows_each), []).append(f"'{name}'")
    bounds = " ".join(f"WHEN name IN ({', '.join(names)}) THEN {limit}" for limit, names in names_by_bound.items())
    # A secure gateway has no input_file_name(), and a view with a schema of its own would hide _metadata.
    # Each statement that names the files lists them and reads all their footers, so there is no view at all.
    files = f"parquet.`{out}/analyst-*/[0-9]-*` WITH (mergeSchema = true)"
    present = {column.get("col_name") for column in system.shell([READ_FILES, f"DESCRIBE QUERY SELECT * FROM {files}"])}
    columns = ", ".join(f"CAST({name if name in present else 'NULL'} AS {COLUMNS[name]}) AS {name}" for name in COLUMNS)
    name = "substring_index(substring_index(_metadata.file_path, '/', -3), '/', 2)"
    all_rows = f"(SELECT {name} AS name, {columns} FROM {files})"
    digests = f"""SELECT name, count(*) AS rows, count_if({ALL_PLANTED}) AS planted_rows,
        sum(if({ALL_PLANTED}, CAST(conv({ROW_HASH}, 16, 10) AS DECIMAL(20)), 0)) AS planted_digest,
        sum(CAST(xxhash64(*) AS DECIMAL(20))) AS digest
        FROM {all_rows} GROUP BY name"""
    rows = f"SELECT /*+ REPARTITION(1) */ * FROM {all_rows} WHERE coalesce(src, 0) < CASE {bounds} END"
    rows = rows.replace("'", "\\'")
    with ThreadPoolExecutor() as beside:
        digesting = beside.submit(system.shell, [READ_FILES, digests])
        system.shell([READ_FILES, f"CALL run('{rows}', out => '{drawn}')"])
        fetch(drawn, folder / "rows")
        answers = digesting.result()
    found = {answer.pop("name"): answer for answer in answers if "planted_digest" in answer}
    nothing = {"rows": 0, "planted_rows": 0, "planted_digest": 0, "digest": 0}
    results = {
        name: {"reported_rows": rows, "bound": bound(rows, rows_each)} | found.get(name, nothing)
        for name, rows in result_rows.items()
    }
    (folder / "results.json").write_text(json.dumps(results))
    return f"{sum(int(result['digest']) for result in results.values()) % 2**64:016x}"
