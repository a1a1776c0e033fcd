"""The type objects and constructors that PEP 249 asks for."""

import datetime
import re


class TypeObject:
    """Equals the type code of each column of its kind. A type code is Spark's name, such as "decimal(12,2)"."""

    def __init__(self, *names: str) -> None:
        self._names = names

    def __eq__(self, other: object) -> bool:
        return base_name(other) in self._names if isinstance(other, str) else other is self

    def __hash__(self) -> int:
        return hash(self._names)


def base_name(type_code: str) -> str:
    return re.split(r"[ (<]", type_code)[0]


STRING = TypeObject("string", "char", "varchar")
BINARY = TypeObject("binary")
NUMBER = TypeObject("tinyint", "smallint", "int", "bigint", "float", "double", "decimal")
DATETIME = TypeObject("date", "time", "timestamp", "timestamp_ntz")
ROWID = TypeObject()

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = datetime.date.fromtimestamp


def TimestampFromTicks(ticks: float) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(ticks).astimezone()


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()
