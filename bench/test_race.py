"""A whole race of two queries, on the real engine."""

import re

import duckdb

from test_large import bench


def test_a_race_gives_ratios_and_operators_and_a_wrong_answer_takes_the_ratios_away(tmp_path):
    race = bench("race", "--nights", "marketplace", "--scale", 1, "--queries", 2, "--runs", 1, "--work", tmp_path)
    assert race.returncode == 0, race.stdout + race.stderr
    assert "All 6 answers match DuckDB" in race.stdout
    assert re.search(r"^ +time / DuckDB's: \d", race.stdout, re.MULTILINE)
    profiled = re.findall(r"^analyst-000/\S+ +([\d.]+) +([\d.]+) .* \d+%$", race.stdout, re.MULTILINE)
    losses = [float(ours) - float(theirs) for ours, theirs in profiled]
    assert len(losses) == 2 and losses[0] >= losses[1] - 0.02
    assert re.search(r"^All: .*\b[a-z]+\.[A-Z]\w+ \d+%", race.stdout, re.MULTILINE), "None of our classes is named."

    (folder,) = tmp_path.glob("race-marketplace-*")
    parts = folder.glob("*/night-0/*/*/*.parquet")
    part = next(part for part in parts if duckdb.sql(f"FROM '{part}' LIMIT 1").fetchall())
    duckdb.sql(f"FROM '{part}' LIMIT 1").write_parquet(str(part.with_name("doubled-row.parquet")))
    check = bench("check", folder, "--work", tmp_path)
    assert check.returncode == 1 and "1 of 6 answers are wrong" in check.stderr
    assert "time / DuckDB's" not in check.stdout
