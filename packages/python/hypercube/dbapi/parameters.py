"""Python's values as typed literals of Spark Connect, which travel beside a statement's text."""

import datetime
import decimal
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy
import pandas
from pyspark.sql.connect import proto

from hypercube.dbapi.errors import DataError, ProgrammingError

Parameters = Sequence[Any] | Mapping[str, Any] | None

EPOCH = datetime.datetime(1970, 1, 1)
MICROSECOND = datetime.timedelta(microseconds=1)
MOST_DIGITS = 38


def relation_of(sql: str, parameters: Parameters) -> proto.Relation:
    if isinstance(parameters, str | bytes) or not isinstance(parameters, Sequence | Mapping | None):
        raise ProgrammingError("BAD_OPTION", "Pass parameters as a list or a tuple for ?, or as a dict for :name.")
    try:
        if isinstance(parameters, Mapping):
            named = {name: _expression(value) for name, value in parameters.items()}
            return proto.Relation(sql=proto.SQL(query=sql, named_arguments=named))
        return proto.Relation(sql=proto.SQL(query=sql, pos_arguments=map(_expression, parameters or ())))
    except (TypeError, ValueError) as error:
        raise DataError("BAD_SQL", f"The statement or a parameter cannot be sent: {error}") from error


def _expression(value: Any) -> proto.Expression:
    if isinstance(value, Mapping):
        return _call("map", itertools.chain(*zip(_alike(value.keys()), _alike(value.values()), strict=True)))
    if isinstance(value, list | tuple | numpy.ndarray):
        return _call("array", _alike(value))
    return proto.Expression(literal=_literal(_plain(value)))


def _call(function: str, arguments: Iterable[proto.Expression]) -> proto.Expression:
    call = proto.Expression.UnresolvedFunction(function_name=function, arguments=arguments)
    return proto.Expression(unresolved_function=call)


def _alike(values: Iterable[Any]) -> list[proto.Expression]:
    """Gives a collection's NULLs and numbers one type, since Spark refuses a parameter that needs a cast."""
    expressions = list(map(_expression, values))
    literals = [expression.literal for expression in expressions if expression.HasField("literal")]
    present = [literal for literal in literals if not literal.HasField("null")]
    kinds = {literal.WhichOneof("literal_type") for literal in present}
    if kinds == {"integer", "long"}:
        kinds = {"long"}
        for literal in present:
            literal.long = literal.integer or literal.long
    if len(kinds) != 1:
        return expressions
    common = proto.DataType(**{kinds.pop(): {}})
    if common.HasField("decimal"):
        scale = common.decimal.scale = max(literal.decimal.scale for literal in present)
        common.decimal.precision = scale + max(literal.decimal.precision - literal.decimal.scale for literal in present)
        for literal in present:
            literal.decimal.value = format(decimal.Decimal(literal.decimal.value), f".{scale}f")
            literal.decimal.precision, literal.decimal.scale = common.decimal.precision, scale
    for literal in literals:
        if literal.HasField("null"):
            literal.null.CopyFrom(common)
    return expressions


def _plain(value: Any) -> Any:
    """A value of NumPy or pandas as one of Python's own."""
    if isinstance(value, numpy.datetime64 | numpy.timedelta64):
        value = pandas.Timestamp(value) if isinstance(value, numpy.datetime64) else pandas.Timedelta(value)
    if value is pandas.NaT or value is pandas.NA:
        return None
    if isinstance(value, pandas.Timestamp | pandas.Timedelta):
        if value.nanosecond if isinstance(value, pandas.Timestamp) else value.nanoseconds:
            raise ValueError(f"{value} has nanoseconds. Round it to microseconds.")
        return value.to_pydatetime() if isinstance(value, pandas.Timestamp) else value.to_pytimedelta()
    # A subclass, such as pendulum's, may have arithmetic of its own.
    if isinstance(value, datetime.datetime):
        offset = value.utcoffset()
        zone = None if offset is None else datetime.timezone(offset)
        return datetime.datetime(*value.timetuple()[:6], value.microsecond, zone)
    if isinstance(value, datetime.date):
        return datetime.date.fromordinal(value.toordinal())
    if isinstance(value, datetime.timedelta):
        return datetime.timedelta.__add__(datetime.timedelta(), value)
    return value.item() if isinstance(value, numpy.generic) else value


def _literal(value: Any) -> proto.Expression.Literal:
    literal = proto.Expression.Literal
    match value:
        case None:
            return literal(null=proto.DataType(null=proto.DataType.NULL()))
        case bool():
            return literal(boolean=value)
        case int() if -(2**31) <= value < 2**31:
            return literal(integer=value)
        case int() if -(2**63) <= value < 2**63:
            return literal(long=value)
        case int() | decimal.Decimal():
            return literal(decimal=_decimal(decimal.Decimal(value)))
        case float():
            return literal(double=value)
        case str():
            return literal(string=value)
        case bytes() | bytearray() | memoryview():
            return literal(binary=bytes(value))
        case datetime.datetime():
            if (offset := value.utcoffset()) is None:
                # PySpark would read it in this machine's zone, which the session's need not be.
                return literal(timestamp_ntz=(value - EPOCH) // MICROSECOND)
            return literal(timestamp=(value.replace(tzinfo=None) - EPOCH - offset) // MICROSECOND)
        case datetime.date():
            return literal(date=(value - EPOCH.date()).days)
        case datetime.timedelta():
            return literal(day_time_interval=value // MICROSECOND)
    raise TypeError(f"SQL has no type for a {type(value).__name__}.")


def _decimal(value: decimal.Decimal) -> proto.Expression.Literal.Decimal:
    exponent = value.as_tuple().exponent
    if isinstance(exponent, int):
        scale = max(0, -exponent)
        precision = max(1, max(0, value.adjusted() + 1) + scale)
        if precision <= MOST_DIGITS:
            return proto.Expression.Literal.Decimal(value=format(value, "f"), precision=precision, scale=scale)
    raise ValueError(f"{value} is not a decimal of up to {MOST_DIGITS} digits.")
