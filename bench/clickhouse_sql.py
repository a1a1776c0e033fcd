"""A night's SQL in ClickHouse's dialect. sqlglot translates, and this mends what it leaves different."""

import re

import sqlglot
from sqlglot import exp

Untranslatable = sqlglot.errors.SqlglotError
SECONDS = {"SECOND": 1, "MINUTE": 60, "HOUR": 3600, "DAY": 86400}


def translate(sql: str) -> str:
    query = sqlglot.parse_one(sql, read="spark")
    for select in query.find_all(exp.Select):
        name_columns(select)
    for window in query.find_all(exp.Window):
        count_range_in_seconds(window)
    for literal in list(query.find_all(exp.Literal)):
        keep_exact(literal)
    return query.sql(dialect="clickhouse", unsupported_level=sqlglot.ErrorLevel.IGNORE)


def name_columns(select: exp.Select) -> None:
    """ClickHouse may name a column `t.a`, which an outer query then cannot find as `a`."""
    for column in list(select.expressions):
        if isinstance(column, exp.Column) and not column.is_star:
            column.replace(exp.alias_(column, column.name))


def count_range_in_seconds(window: exp.Window) -> None:
    """ClickHouse has no frame of an INTERVAL over timestamps. The nights' timestamps are whole seconds."""
    frame = window.args.get("spec")
    intervals = [bound for bound in frame.find_all(exp.Interval) if unit_of(bound) in SECONDS] if frame else []
    for interval in intervals:
        interval.replace(exp.Literal.number(int(interval.name) * SECONDS[unit_of(interval)]))
    if intervals:
        (key,) = window.args["order"].expressions
        key.set("this", exp.Anonymous(this="toUnixTimestamp", expressions=[key.this]))


def unit_of(interval: exp.Interval) -> str:
    return interval.text("unit").upper().removesuffix("S")


def keep_exact(literal: exp.Literal) -> None:
    """0.96 is a decimal to Spark and DuckDB, and a floating-point number to ClickHouse."""
    if literal.is_number and (number := re.fullmatch(r"\d*\.(\d+)", literal.name)):
        arguments = [exp.Literal.string(literal.name), exp.Literal.number(len(number[1]))]
        literal.replace(exp.Anonymous(this="toDecimal64", expressions=arguments))
