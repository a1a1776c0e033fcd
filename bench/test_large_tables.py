"""The securities tables that a cluster makes, and the check of whole answers over them."""

import re
import shutil

import duckdb
import pytest

import engine
import mixed
import varied
import whole_answers
from large_tables import LargeTables
from workloads import FOLDER, WORKLOADS

TRADES, SEED = 100_000, 3
FACTS = {"workload": "securities", "transfers": TRADES, "seed": SEED, "queries": 6, "query_seed": 1}


def replace_once(text, pattern, replacement):
    text, count = re.subn(pattern, replacement, text)
    assert count == 1, pattern
    return text


def test_the_cluster_script_differs_from_duckdbs_only_in_its_hash_and_its_clock(tmp_path):
    digits = f"substr(md5(concat(salt, ':', i, ':{SEED}')), 1, 15)"
    tables = LargeTables("securities", TRADES, SEED, tmp_path)
    views = replace_once(tables.views, r"xxhash64\(.*?\)", f"CAST(conv({digits}, 16, 10) AS BIGINT)")
    tables.views = replace_once(views, r"deal \* 180 \* 86400 DIV row_count", "draw(deal, salt || 'time', 180 * 86400)")
    script = replace_once(
        (FOLDER / "securities.sql").read_text(), r"hash\(concat.*\)\)\)", f"('0x' || {digits})::UBIGINT"
    )

    db = duckdb.connect()
    db.execute(f"SET VARIABLE scale = {TRADES / 1e6}; {script}")
    assert {name for (name,) in db.execute("SHOW TABLES").fetchall()} == set(tables.names)
    for table in tables.names:
        ours, theirs = (
            db.sql(f"FROM '{tables.local() / table}/*.parquet' ORDER BY ALL"),
            db.sql(f"FROM {table} ORDER BY ALL"),
        )
        assert (ours.columns, ours.types) == (theirs.columns, theirs.types), table
        assert ours.fetchall() == theirs.fetchall(), table


@pytest.fixture(scope="module")
def work(tmp_path_factory):
    work = tmp_path_factory.mktemp("whole")
    tables, system = LargeTables("securities", TRADES, SEED, work), engine.Engine(["--home", work / "home"], work)
    system.run("load", *(f"{name}={tables.local() / name}" for name in tables.names))
    WORKLOADS["securities"].write(work / "queries", FACTS["queries"], FACTS["query_seed"])
    system.run("night", work / "queries", "--out", work / "whole/night")
    system.run("night", work / "queries", "--out", work / "whole/spark", "--pairwise")
    return work


def test_both_judges_accept_a_right_night(work):
    verdict = whole_answers.check(work / "whole", FACTS, 6, work, None)
    counts = dict.fromkeys(("copied", "checked", "equal_to_spark", "equal_to_duckdb"), 6)
    assert verdict == counts | {"unchecked": [], "wrong": []}


@pytest.mark.parametrize("judge", ["spark", "duckdb"])
def test_each_judge_alone_rejects_a_repeated_row(work, tmp_path, judge):
    whole = shutil.copytree(work / "whole", tmp_path / "whole")
    if judge == "duckdb":
        shutil.rmtree(whole / "spark")
    results = {
        name: duckdb.sql(f"FROM '{whole}/night/{name}/*.parquet'") for name in whole_answers.results_in(whole / "night")
    }
    name = next(name for name, rows in results.items() if len(rows))
    results[name].limit(1).write_parquet(f"{tmp_path}/repeat.parquet")
    shutil.move(tmp_path / "repeat.parquet", whole / "night" / name)

    assert whole_answers.check(whole, FACTS, 6 if judge == "duckdb" else 0, work, None)["wrong"] == [str(name)]


def test_a_result_that_no_judge_answered_is_not_counted(work, tmp_path):
    whole = shutil.copytree(work / "whole", tmp_path / "whole")
    name = whole_answers.results_in(whole / "spark")[0]
    shutil.rmtree(whole / "spark" / name)

    verdict = whole_answers.check(whole, FACTS, 0, work, None)
    assert (verdict["checked"], verdict["unchecked"]) == (5, [str(name)])


def test_the_mixed_night_is_the_varied_one_with_every_tenth_hunt_in_layers() -> None:
    pairs = list(zip(mixed.draw(200, 1), varied.draw(200, 1), strict=True))
    changed = {number: ours[1] for number, (ours, theirs) in enumerate(pairs, start=1) if ours != theirs}
    assert list(changed) == list(range(10, 201, 10))
    assert all(sql.startswith("WITH in_scope AS") and "moves t1" in sql for sql in changed.values())
