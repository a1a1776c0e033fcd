"""A statement's whole answer. It is held as Arrow data, and becomes Python's values as it is fetched."""

from collections import deque
from typing import Any, NamedTuple

import pyarrow
from pyspark.sql.types import StructType

from hypercube.dbapi.errors import DataError

Row = tuple[Any, ...]

ROWS_PER_STEP = 4096


class Column(NamedTuple):
    name: str
    type_code: str
    display_size: None
    internal_size: None
    precision: int | None
    scale: int | None
    null_ok: bool


class Result:
    def __init__(self, table: pyarrow.Table, schema: StructType, is_command: bool) -> None:
        self.table, self.is_command = table, is_command
        self.columns = [
            Column(
                field.name,
                field.dataType.simpleString(),
                None,
                None,
                getattr(field.dataType, "precision", None),
                getattr(field.dataType, "scale", None),
                field.nullable,
            )
            for field in schema.fields
        ]
        self._batches = deque(table.to_batches(ROWS_PER_STEP))
        self._rows: deque[Row] = deque()

    def receipt(self) -> dict[str, Any] | None:
        """The answer of a statement that has published a version."""
        is_receipt = self.is_command and self.table.column_names[:2] == ["version", "repeated"]
        return self.table.to_pylist()[0] if is_receipt and self.table.num_rows == 1 else None

    def take(self, count: int) -> list[Row]:
        """A batch that cannot be converted stays, so no later call skips its rows."""
        while len(self._rows) < count and self._batches:
            self._rows.extend(zip(*map(_values, self.columns, self._batches[0].columns), strict=True))
            self._batches.popleft()
        return [self._rows.popleft() for _ in range(min(count, len(self._rows)))]


def _values(column: Column, values: pyarrow.Array) -> list[Any]:
    try:
        return values.to_pylist(maps_as_pydicts="strict") if "map<" in column.type_code else values.to_pylist()
    except (ArithmeticError, LookupError, TypeError, ValueError, pyarrow.ArrowException) as error:
        reason = f"Python cannot hold a value of {column.name}, a {column.type_code} ({error}). Cast it to STRING."
        raise DataError("BAD_SQL", reason) from error
