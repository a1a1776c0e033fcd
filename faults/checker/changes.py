"""What a statement makes of a table, by DuckDB."""

import hashlib
import os
from pathlib import Path

import duckdb


def replay(statement: str, table: str, files: tuple[Path, ...], record: Path) -> tuple[Path, ...] | None:
    """The table's files after the statement, or None if it is gone. They are kept in the record for later checks."""
    inputs = repr([statement, *(str(file.relative_to(record)) for file in files)])
    result = record / "replayed" / f"{hashlib.sha256(inputs.encode()).hexdigest()}.parquet"
    if result.exists():
        return (result,)
    with duckdb.connect(config={"threads": 1}) as db:
        if files:
            db.execute(f"CREATE TABLE {table} AS FROM read_parquet({[str(file) for file in files]})")
        db.execute(statement)
        if not db.execute("SHOW TABLES").fetchall():
            return None
        result.parent.mkdir(exist_ok=True)
        draft = result.with_suffix(f".{os.getpid()}.parquet")
        db.execute(f"COPY {table} TO '{draft}'")
        draft.rename(result)
    return (result,)
