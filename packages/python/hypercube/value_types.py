"""SQLAlchemy's types whose values Spark takes in another form than SQLAlchemy's own."""

import datetime
import decimal
import math
from collections.abc import Callable
from typing import Any

from sqlalchemy import Dialect, types
from sqlalchemy.sql import sqltypes, type_api

Spelling = Callable[[Any], str]


class Interval(type_api.NativeForEmulated, sqltypes._AbstractInterval):
    """SQLAlchemy would otherwise send a timedelta as a time in 1970."""

    __visit_name__ = "INTERVAL"
    python_type = datetime.timedelta

    @classmethod
    def adapt_emulated_to_native(cls, impl: Any, **options: Any) -> "Interval":
        return cls()

    def coerce_compared_value(self, op: Any, value: Any) -> types.TypeEngine[Any]:
        return types.TypeEngine.coerce_compared_value(self, op, value)

    def literal_processor(self, dialect: Dialect) -> Spelling:
        def spell(value: datetime.timedelta) -> str:
            microseconds = value // datetime.timedelta(microseconds=1)
            return f"CAST(INTERVAL '{microseconds} microseconds' AS INTERVAL DAY TO SECOND)"

        return spell


class Binary(types.LargeBinary):
    def literal_processor(self, dialect: Dialect) -> Spelling:
        return lambda value: f"X'{memoryview(value).hex()}'"


class Double(types.Float[Any]):
    """Spark reads 0.1 as a decimal."""

    def literal_processor(self, dialect: Dialect) -> Spelling:
        def spell(value: Any) -> str:
            return f"{float(value)!r}D" if math.isfinite(float(value)) else f"DOUBLE('{float(value)}')"

        return spell


class Exact(types.Numeric[Any]):
    """Python prints some decimals with an exponent, which Spark reads as a DOUBLE."""

    def literal_processor(self, dialect: Dialect) -> Spelling:
        return lambda value: f"{decimal.Decimal(str(value)):f}BD"


class Date(types.Date):
    def literal_processor(self, dialect: Dialect) -> Spelling:
        return _spell_time


class DateTime(types.DateTime):
    def literal_processor(self, dialect: Dialect) -> Spelling:
        return _spell_time


class Array(types.ARRAY[Any]):
    def literal_processor(self, dialect: Dialect) -> Spelling:
        compiler = dialect.statement_compiler(dialect, None)

        def spell(value: Any) -> str:
            if isinstance(value, list | tuple):
                return f"array({', '.join(map(spell, value))})"
            return compiler.render_literal_value(value, self.item_type)

        return spell


def _spell_time(value: datetime.date) -> str:
    """It has the type that the same value has as a parameter."""
    if not isinstance(value, datetime.datetime):
        return f"DATE '{value.isoformat()}'"
    return f"{'TIMESTAMP_NTZ' if value.utcoffset() is None else 'TIMESTAMP_LTZ'} '{value.isoformat()}'"


BY_GENERIC_TYPE: dict[type[types.TypeEngine[Any]], type[types.TypeEngine[Any]]] = {
    types.Interval: Interval,
    sqltypes._Binary: Binary,
    types.Float: Double,
    types.Numeric: Exact,
    types.Date: Date,
    types.DateTime: DateTime,
    types.ARRAY: Array,
}
