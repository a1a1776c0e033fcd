"""A DB-API cursor."""

from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING

import pyarrow
from pyspark.sql.connect import proto

from hypercube.dbapi import statements
from hypercube.dbapi.errors import Error, InterfaceError, OperationalError, ProgrammingError
from hypercube.dbapi.parameters import Parameters, relation_of
from hypercube.dbapi.result import Column, Result, Row
from hypercube.dbapi.session import Execution

if TYPE_CHECKING:
    from hypercube.dbapi.connection import Connection


class Cursor:
    """`execute` returns only once the whole result has arrived, so no row of a failed query can be fetched."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self.rowcount = -1
        self._result: Result | None = None
        self._execution: Execution | None = None
        self._is_cancelled = False
        self._is_closed = False

    @property
    def description(self) -> list[Column] | None:
        return self._result.columns if self._result and self._result.columns else None

    def execute(self, operation: str, parameters: Parameters = None, *, key: str | None = None) -> "Cursor":
        """:param key: that of an OUTCOME_UNKNOWN. The change is then made unless the first attempt has saved it."""
        if key is not None and (not key or "," in key):
            raise ProgrammingError("BAD_OPTION", "A key can neither be empty nor have a comma.")
        return self._execute(operation, [parameters], key)

    def executemany(self, operation: str, seq_of_parameters: Iterable[Parameters]) -> "Cursor":
        """Each run of a change saves a version of its own. If one fails, those before it stay."""
        return self._execute(operation, seq_of_parameters, None)

    def cancel(self) -> None:
        """From another thread, stops the statement that runs, and returns once its `execute` has ended."""
        if execution := self._execution:
            self._is_cancelled = True
            self.connection._session.cancel(execution)

    def fetchone(self) -> Row | None:
        return next(iter(self._rows().take(1)), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return self._rows().take(self.arraysize if size is None else size)

    def fetchall(self) -> list[Row]:
        return self._rows().take(self._rows().table.num_rows)

    def fetch_arrow_table(self) -> pyarrow.Table:
        """The whole result, whatever has been fetched. No value is converted, so this is the fast way to pandas."""
        return self._rows().table

    def setinputsizes(self, sizes: object) -> None:
        pass

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        pass

    def close(self) -> None:
        self._result, self._is_closed = None, True

    def __iter__(self) -> Iterator[Row]:
        return iter(self.fetchone, None)

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _execute(self, operation: str, seq_of_parameters: Iterable[Parameters], key: str | None) -> "Cursor":
        self._require_open()
        self._result, self.rowcount, self._is_cancelled = None, -1, False
        self._execution = execution = Execution()
        try:
            result = None
            counts: list[int] = []
            for statement in [relation_of(operation, parameters) for parameters in seq_of_parameters]:
                result = self._run(statement, execution, key, len(counts))
                counts.append(_row_count(operation, result))
            self._result, self.rowcount = result, -1 if -1 in counts else sum(counts)
            return self
        finally:
            execution.ended.set()

    def _run(self, statement: proto.Relation, execution: Execution, key: str | None, runs_before: int) -> Result:
        if self._is_cancelled:
            raise OperationalError("CANCELLED", f"The statement was cancelled after {runs_before} of its runs.")
        try:
            return self.connection._run(statement, execution, key)
        except Error as error:
            if not runs_before:
                raise
            reason = f"The first {runs_before} of the runs have taken effect. In the next: {error.reason}"
            raise type(error)(error.code, reason, error.disconnected, error.key) from None

    def _rows(self) -> Result:
        self._require_open()
        if self._result is None or not self._result.columns:
            raise ProgrammingError("BAD_OPTION", "There are no rows to fetch: the last statement failed or gives none.")
        return self._result

    def _require_open(self) -> None:
        self.connection._require_open()
        if self._is_closed:
            raise InterfaceError("BAD_OPTION", "The cursor is closed.")


def _row_count(sql: str, result: Result) -> int:
    if receipt := result.receipt():
        before, after = receipt.get("rows_before"), receipt.get("rows")
        return -1 if before is None or after is None else statements.changed_rows(sql, before, after)
    return -1 if result.is_command else result.table.num_rows
