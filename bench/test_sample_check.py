"""Holds the sampled check against DuckDB's whole answers to a night, before and after its results are damaged."""

import argparse
import contextlib
import io
import shutil
import tempfile
import unittest
from pathlib import Path

import duckdb

import engine
import night_folder
import sample
import varied
from answers import KeptAnswers
from generator import Generator
from sample_check import SampleCheck
from tables import Tidemark

TRANSFERS, QUERIES, SEED = 600_000, 200, 1


class SampleCheckTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.work = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.tables = Tidemark(argparse.Namespace(work=cls.work, transfers=TRANSFERS, seed=SEED))
        cls.system = engine.Engine(["--home", cls.work / "home"], cls.work)
        cls.system.load(cls.tables)
        night_folder.write(cls.work / "queries", varied.draw(QUERIES, SEED))
        cls.system.run("night", cls.work / "queries", "--out", cls.work / "night")
        cls.answers = KeptAnswers(cls.tables)

    def setUp(self):
        self.out = self.work / self._testMethodName
        shutil.copytree(self.work / "night", self.out)
        self.db = duckdb.connect()
        self.db.execute("SET enable_progress_bar = false")
        self.damaged = set()

    def test_the_generator_computes_the_rows_that_spark_writes(self):
        generator = Generator(self.db, TRANSFERS, SEED)
        every_account = generator.lowest_accounts(TRANSFERS)
        generator.transfers("transfers", f"FROM range({TRANSFERS})")
        generator.accounts("accounts", every_account)
        generator.devices("devices", every_account)
        for table in self.tables.names:
            written = f"FROM '{self.tables.local() / table}/*.parquet'"
            differences = f"FROM ((FROM {table} EXCEPT ALL {written}) UNION ALL ({written} EXCEPT ALL FROM {table}))"
            self.assertEqual(self.db.execute(differences).fetchmany(3), [], table)

    def test_the_generator_finds_every_transfer_of_some_accounts(self):
        generator, written = Generator(self.db, TRANSFERS, SEED), f"'{self.tables.local()}/transfers/*.parquet'"
        for payers, payees in ((0, 1), (1, 0), (2, 99)):  # Index 1 is the merchant, and 2 the busiest of the others.
            ends = {"src": payers, "dst": payees}
            wanted = {
                end: f"SELECT {end} FROM {written} WHERE account_index({end}) % 100 = {n}" for end, n in ends.items()
            }
            generator.adjacent("adjacent", *wanted.values())
            expected = f"SELECT transfer_id FROM {written} WHERE src IN ({wanted['src']}) OR dst IN ({wanted['dst']})"
            found = self.db.execute("SELECT transfer_id FROM adjacent ORDER BY ALL").fetchall()
            self.assertGreater(len(found), 1000)
            self.assertEqual(found, self.db.execute(f"{expected} ORDER BY ALL").fetchall())

    def test_both_checks_accept_a_right_night(self):
        self.assert_only_the_damage_is_found()

    def test_both_checks_accept_a_right_night_of_which_little_is_sampled(self):
        self.assert_only_the_damage_is_found(rows_each=5)

    def test_both_checks_notice_one_wrong_row(self):
        """The watchlists are short enough for every origin's neighbourhood to be explored."""
        unplanted = f"NOT {all_planted(3)}"
        self.damage("", "hop3", all_planted(3), copies=0)
        self.damage("", "hop3", unplanted, copies=2)
        self.damage("watchlist", "hop3", unplanted, copies=0)
        self.damage("", "hop3", unplanted, copies=1, change="amount + 1 AS amount")
        self.damage("watchlist", "latest", "true", copies=0)
        self.damage("", "latest", "true", copies=2)
        self.damage("watchlist", "latest", "true", copies=1, change="hits + 1 AS hits")
        self.damage("watchlist", "dst", "true", copies=0)
        self.assert_only_the_damage_is_found()

    def test_both_checks_notice_one_wrong_planted_row_outside_the_sample(self):
        outside = f"{all_planted(3)} AND src >= {sample.FIRST_ACCOUNT + sample.ACCOUNT_RANGE // 2}"
        self.damage("", "hop3", outside, copies=0, least_rows=10)
        self.damage("", "hop3", outside, copies=2, least_rows=10)
        self.assert_only_the_damage_is_found(rows_each=5)

    def damage(self, prefix, column, condition, copies, change=None, least_rows=1):
        """In the first sound result that fits, replaces one row that meets the condition by so many changed copies."""
        for result in sorted(set(self.out.glob(f"*/?-{prefix}*")) - self.damaged):
            self.db.execute(f"CREATE OR REPLACE TABLE result AS FROM '{result}/*.parquet'")
            if column not in self.db.table("result").columns or self.count_rows(result) < least_rows:
                continue
            if victim := self.db.execute(f"SELECT rowid FROM result WHERE {condition}").fetchone():
                row = f"SELECT result.* {f'REPLACE ({change})' if change else ''} FROM result, range({copies})"
                self.db.execute(f"INSERT INTO result {row} WHERE rowid = ?", victim)
                self.db.execute("DELETE FROM result WHERE rowid = ?", victim)
                for part in result.glob("*.parquet"):
                    part.unlink()
                self.db.execute(f"COPY result TO '{result}/damaged.parquet'")
                self.damaged.add(result)
                return
        self.fail(f"No result of {prefix or 'any'} queries has a row with {condition}.")

    def count_rows(self, result):
        return self.db.execute(f"SELECT count(*) FROM '{result}/*.parquet'").fetchone()[0]

    def assert_only_the_damage_is_found(self, rows_each=sample.ROWS_EACH):
        """Each result reports the rows that it now has, so that counting them cannot give the damage away."""
        queries = {str(name): sql for name, sql in night_folder.read(self.work / "queries").items()}
        damaged = {str(result.relative_to(self.out)) for result in self.damaged}
        with contextlib.redirect_stdout(io.StringIO()):
            wrong = {name for name, sql in queries.items() if not self.answers.check(sql, self.out / name)}
        self.assertEqual(wrong, damaged)

        folder = self.out.with_name(f"{self.out.name}-drawn")
        result_rows = {name: self.count_rows(self.out / name) for name in queries}
        sample.draw(self.system, self.out.as_uri(), result_rows, folder, rows_each)
        verdict = SampleCheck(folder, TRANSFERS, SEED, QUERIES, SEED).run(neighbourhoods=QUERIES)
        self.assertEqual(set(verdict["wrong"]), damaged, verdict["wrong"])
        self.assertGreater(verdict["answers_checked"], QUERIES * 0.7)
        self.assertGreater(verdict["rows_compared"], 100)


def all_planted(hops):
    return f"greatest({', '.join(f'hop{hop} % 10000' for hop in range(1, hops + 1))}) < 20"
