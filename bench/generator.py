"""Chosen rows of the reference tables, at any size, computed into DuckDB's tables by TidemarkRows.java."""

import subprocess
import tempfile
from pathlib import Path

from duckdb import DuckDBPyConnection

from engine import JAVA
from sample import FIRST_ACCOUNT

PROGRAM = Path(__file__).with_name("TidemarkRows.java")
MULTIPLIER, MODULUS = 2_654_435_761, 999_999_999_989
TRANSFER = {"transfer_id": "BIGINT", "src": "BIGINT", "dst": "BIGINT", "amount": "DECIMAL(12, 2)", "ts": "BIGINT"}
TRANSFER |= {"channel": "TEXT"}
ACCOUNT = {"account_id": "BIGINT", "kind": "TEXT", "country": "TEXT", "risk_score": "INT", "opened_on": "DATE"}
DEVICE = {"device_id": "BIGINT", "account_id": "BIGINT", "first_seen": "DATE"}
WITH_TIMESTAMP = "* REPLACE (make_timestamp(ts * 1000000) AS ts)"


class Generator:
    """Each method makes or replaces a table. The rows wanted are given by SQL that selects one column of numbers."""

    def __init__(self, db: DuckDBPyConnection, transfers: int, seed: int) -> None:
        self.db, self.size, self.seed, self.accounts_count = db, transfers, seed, transfers // 20
        index = f"((account - {FIRST_ACCOUNT + seed - MODULUS})::HUGEINT * {pow(MULTIPLIER, -1, MODULUS)} % {MODULUS})"
        db.execute(f"CREATE MACRO account_index(account) AS {index}::BIGINT")
        # About how many transfers an account has: its circle's, and its part of the power law. Index 1 is the merchant.
        db.execute(f"CREATE MACRO degree(i) AS 5 + 8.1 * pow((i + 1) / {self.accounts_count}, 1 / 1.8 - 1)")
        for side, merchants in {"src": 1000, "dst": transfers // 50}.items():
            degree = f"if(account_index(account) = 1, {merchants}, degree(account_index(account)))"
            db.execute(f"CREATE MACRO transfers_with_{side}(account) AS {degree}")

    def planted_ids(self) -> str:
        return f"SELECT 10000 * a.range + b.range FROM range({self.size // 10000 + 1}) a, range(20) b"

    def lowest_accounts(self, count: int) -> str:
        """About so many accounts' numbers, from the lowest up."""
        offset = f"(range * {MULTIPLIER} + {self.seed}) % {MODULUS}"
        limit = MODULUS * min(count, self.accounts_count) // self.accounts_count
        return f"SELECT {FIRST_ACCOUNT} + {offset} FROM range({self.accounts_count}) WHERE {offset} < {limit}"

    def transfers(self, table: str, ids: str) -> None:
        self._make(table, WITH_TIMESTAMP, TRANSFER, "transfers", ids)

    def adjacent(self, table: str, payers: str, payees: str) -> None:
        """All transfers from the payers or to the payees. This takes one pass over every transfer's number."""
        self._make(table, WITH_TIMESTAMP, TRANSFER, "adjacent", payers, payees)

    def accounts(self, table: str, numbers: str) -> None:
        self._make(table, "*", ACCOUNT, "accounts", numbers)

    def devices(self, table: str, accounts: str) -> None:
        self._make(table, "*", DEVICE, "devices", accounts)

    def _make(self, table: str, select: str, columns: dict[str, str], command: str, *wanted: str) -> None:
        with tempfile.TemporaryDirectory() as folder:
            files = [f"{folder}/wanted-{number}" for number in range(len(wanted))]
            for sql, file in zip(wanted, files, strict=True):
                self.db.execute(
                    f"COPY (SELECT DISTINCT n FROM ({sql}) t(n) WHERE n IS NOT NULL) TO '{file}' (HEADER false)"
                )
            subprocess.run(
                [JAVA, "-Xmx2g", PROGRAM, str(self.size), str(self.seed), folder, command, *files], check=True
            )
            rows = f"read_csv('{folder}/*.csv', header = false, auto_detect = false, columns = {columns})"
            self.db.execute(f"CREATE OR REPLACE TABLE {table} AS SELECT {select} FROM {rows}")
