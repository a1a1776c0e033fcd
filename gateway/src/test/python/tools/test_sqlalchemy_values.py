"""The dialect keeps the values that Python would compute, as parameters and spelled out."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import pandas
import pytest
import sqlalchemy as sa

pytestmark = pytest.mark.timeout(600)


class Doubled(sa.TypeDecorator):
    impl, cache_ok = sa.String, True

    def process_bind_param(self, value, dialect):
        return "".join(value) * 2


class OwnArithmetic(datetime):
    """As pendulum's times, which Airflow passes."""

    def __sub__(self, other):
        raise AttributeError


@pytest.fixture(scope="module")
def connection(gateway, add_user, dbapi):
    url = f"hypercube://:{add_user('vera')}@localhost:{gateway.port}?ca={gateway.folder}/cert.pem"
    with sa.create_engine(url).connect() as connection:
        yield connection


@pytest.mark.parametrize("is_spelled", [False, True])
def test_a_value_stays_a_value(connection, is_spelled):
    attack = "x\\' OR true -- ${a}"
    values = [
        *(attack, attack.encode() + b"\xff", 0.1, -1e300, float("inf"), timedelta(days=-2, microseconds=1)),
        *(Decimal("1.23456789012345678901E-7"), Decimal("-1E+3")),
        *(date(1, 1, 1), datetime(2026, 3, 8, 2, 30, 0, 7), datetime(2026, 11, 1, 6, 30, 0, 7, UTC)),
    ]
    typed = [(value, None) for value in values] + [([attack, None], sa.ARRAY(sa.String)), ([attack], Doubled)]
    columns = [sa.literal(value, kind, literal_execute=is_spelled) for value, kind in typed]
    negated = -sa.literal(-1, literal_execute=is_spelled)
    assert list(connection.execute(sa.select(*columns, negated)).one()) == [*values, [attack, None], attack * 2, 1]


def test_times_and_intervals_add_up(connection):
    start, day = datetime(2026, 3, 10, 12), timedelta(days=1)
    early, late = sa.literal(start), sa.literal(start + 2 * day)
    asked = sa.select(early - day, early + day, late - early, late - early > day, (late - early) * 2)
    assert connection.execute(asked).one() == (start - day, start + day, 2 * day, True, 4 * day)
    assert connection.exec_driver_sql("SELECT ?", (OwnArithmetic(2026, 3, 10, 12),)).scalar() == start


def test_floor_division_and_concatenation_are_pythons(connection):
    whole = [(a, b) for a in (6011000990139424123, -6011000990139424123, 0, 20) for b in (10, -10, 2**60)]
    pairs = [*whole, (Decimal("29999999.99"), Decimal("30000000")), (7.5, -2.0)]
    known = [sa.literal(a) // sa.literal(b) for a, b in pairs]
    unknown = [sa.literal_column(f"({a})") // b for a, b in pairs]
    for quotients in known, unknown:
        assert list(connection.execute(sa.select(*quotients)).one()) == [a // b for a, b in pairs]
    almost = sa.cast(sa.literal(Decimal("4.999999999999999999")), sa.Numeric(38, 18))
    assert connection.execute(sa.select(almost // 1, -almost // 1, almost // almost)).one() == (4, -5, 1)
    assert connection.scalar(sa.select(sa.literal("10").concat(sa.literal(5) + 7).concat("x"))) == "1012x"


@pytest.mark.parametrize("method", [None, "multi"])
def test_a_batch_saves_each_value_as_it_would_alone(connection, method):
    def save(values, if_exists):
        frame = pandas.DataFrame({"account": pandas.Series(values, dtype=object)})
        frame.to_sql("mixed", connection, index=False, if_exists=if_exists, method=method)
        return sorted(connection.exec_driver_sql("FROM mixed").scalars())

    values = [17, 2.5, Decimal("0.125"), "A18"]
    assert save(values, "replace") == sorted(map(str, values))
    connection.exec_driver_sql("CREATE OR REPLACE TABLE mixed (account DECIMAL(9, 3))")
    assert save([Decimal("0.125"), Decimal(17)], "append") == [Decimal("0.125"), 17]
