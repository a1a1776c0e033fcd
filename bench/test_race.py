"""Whole races of two queries, on the real engine and the real peers."""

import argparse
import re
from pathlib import Path

import duckdb

import tables
from answers import KeptAnswers
from clickhouse_night import ClickHouseNight
from test_large import bench

TINY = ("--nights", "marketplace", "--scale", 1, "--queries", 2, "--runs", 1)


def test_a_race_gives_ratios_and_operators_and_a_wrong_answer_takes_the_ratios_away(tmp_path):
    race = bench("race", *TINY, "--machines", 0, "--profile", 2, "--work", tmp_path)
    assert race.returncode == 0, race.stdout + race.stderr
    assert "All 6 answers match DuckDB" in race.stdout
    assert re.search(r"^ +time / DuckDB's: \d", race.stdout, re.MULTILINE)
    assert re.search(r"^ +time / ClickHouse's: \d", race.stdout, re.MULTILINE)
    profiled = re.findall(r"^analyst-000/\S+ +([\d.]+) +([\d.]+) .* \d+%$", race.stdout, re.MULTILINE)
    losses = [float(ours) - float(theirs) for ours, theirs in profiled]
    assert len(losses) == 2 and losses[0] >= losses[1] - 0.02
    assert re.search(r"^All: .*\b[a-z]+\.[A-Z]\w+ \d+%", race.stdout, re.MULTILINE), "None of our classes is named."

    (folder,) = tmp_path.glob("race-marketplace-*")
    parts = folder.glob("*/night-0-0/*/*/*.parquet")
    part = next(part for part in parts if duckdb.sql(f"FROM '{part}' LIMIT 1").fetchall())
    duckdb.sql(f"FROM '{part}' LIMIT 1").write_parquet(str(part.with_name("doubled-row.parquet")))
    check = bench("check", folder, "--work", tmp_path)
    assert check.returncode == 1 and "1 of 6 answers are wrong" in check.stderr
    assert "time / DuckDB's" not in check.stdout


def test_our_side_alone_races_on_a_cluster_and_is_charged_for_its_processes(tmp_path):
    race = bench("race", *TINY, "--peers", "--cores", 2, "--memory", "1g", "--work", tmp_path)
    assert race.returncode == 0, race.stdout + race.stderr
    assert "All 2 answers match DuckDB" in race.stdout and "DuckDB's" not in race.stdout
    line = r"4 machines: wall (\S+) s; CPU (\S+) s; executors' CPU (\S+) s; gateway's CPU (\S+) s"
    wall, cpu, executors, gateway = map(float, re.search(line, race.stdout).groups())
    assert executors > 0 and gateway > 0 and executors + gateway < cpu
    assert race.stdout.endswith(f"4 machines: total wall {wall} s, total CPU {cpu} s\n")
    assert not [file for file in Path("/proc").glob("[0-9]*/cmdline") if str(tmp_path) in read_if_alive(file)]


def read_if_alive(file):
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""


def test_clickhouse_is_timed_only_on_the_queries_that_it_answers_rightly(tmp_path):
    script = tmp_path / "payments.sql"
    script.write_text(
        "CREATE TABLE payments AS SELECT range AS id, nullif(range % 3, 0) AS payer, range::DECIMAL(9, 2) AS amount,"
        " TIMESTAMP '2026-01-01' + to_minutes(range * 25) AS paid_at FROM range(100)"
    )
    answers = KeptAnswers(tables.MadeByDuckDb(script, argparse.Namespace(work=tmp_path, scale=1, seed=1)))
    queries = {
        Path("decimals"): "SELECT p.paid_at, p.amount * 0.07 AS fee FROM payments p WHERE p.amount * 0.07 <= 0.49",
        Path("outer"): "SELECT a.id, b.id AS other FROM payments a LEFT JOIN payments b ON b.id = a.payer",
        Path("frame"): "SELECT count(*) OVER (ORDER BY paid_at RANGE INTERVAL 2 HOUR PRECEDING) AS pace FROM payments",
        Path("refused"): "SELECT count(*) AS n FROM duckdb_keywords() WHERE false",
        Path("wrong"): "SELECT version() AS engine",
    }
    for sql in queries.values():
        answers.keep(sql)

    night = ClickHouseNight(answers, queries)
    assert night.failures() == ["ClickHouse cannot run 2 of 5 queries: refused, wrong"]
    assert "UNKNOWN_FUNCTION" in night.failed[Path("refused")] and "a wrong answer" in night.failed[Path("wrong")]
    assert list(map(str, night.queries)) == ["decimals", "outer", "frame"]
    assert night.time().cpu_seconds > 0
