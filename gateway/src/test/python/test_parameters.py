"""A parameter stands for its own value, and for nothing else."""

import datetime
import decimal
import uuid

import pytest
from conftest import ADMIN_TOKEN
from pyspark.sql import functions as F
from pyspark.sql.connect import proto

BREAKS_OUT = "a', upper('x'), 'b"


@pytest.mark.parametrize("count", [4, 5, 7, 200])
def test_each_question_mark_gets_its_own_value(ann, count):
    values = list(range(count))
    marks = ", ".join("?" * count)
    assert ann.sql(f"SELECT array({marks})", values).first()[0] == values

    view = "marks_" + uuid.uuid4().hex
    ann.sql(f"CREATE TEMPORARY VIEW {view} AS SELECT array({marks}) AS given", values)
    assert ann.table(view).first().given == values


def test_many_values_in_the_field_of_an_older_client_are_refused(ann):
    plan = proto.Plan()
    plan.root.sql.query = "SELECT ?, ?, ?, ?, ?"
    for value in range(5):
        plan.root.sql.pos_args.add().integer = value
    with pytest.raises(Exception, match="only 4 parameters by position"):
        ann.client.to_table(plan, {})


def test_a_fields_name_is_not_read_as_sql(admin):
    struct = F.struct(F.lit(1).alias(BREAKS_OUT))
    for sql, values in (("SELECT :p", {"p": struct}), ("SELECT ?", [F.array(struct)])):
        with pytest.raises(Exception, match="would read as SQL"):
            admin.sql(sql, values).collect()
    plain = F.struct(F.lit(BREAKS_OUT).alias("a b"))
    assert admin.sql("SELECT :p", {"p": plain}).first()[0]["a b"] == BREAKS_OUT


def test_a_variant_is_not_read_as_sql(admin):
    admin.sql("DECLARE quoted VARIANT")
    admin.sql("SET VAR quoted = CAST(:text AS VARIANT)", {"text": "' || upper('x') || '"})
    with pytest.raises(Exception, match="would read as SQL"):
        admin.sql("EXECUTE IMMEDIATE 'SELECT CAST(? AS STRING)' USING quoted").collect()


@pytest.mark.parametrize("value", [-1, -(2**40), -1.5, decimal.Decimal("-1.5")])
def test_a_negative_value_after_a_minus_starts_no_comment(ann, value):
    text = "\n, upper('x') --"
    assert tuple(ann.sql("SELECT 5-?, ?", [value, text]).first()) == (5 - value, text)
    assert tuple(ann.sql("SELECT 5-:a, :b", {"a": value, "b": text}).first()) == (5 - value, text)


def test_a_negative_value_of_execute_immediate_starts_no_comment(admin):
    assert tuple(admin.sql("EXECUTE IMMEDIATE 'SELECT 5-?, 7' USING -1").first()) == (6, 7)


def test_a_timestamp_keeps_its_instant_in_the_hour_that_clocks_repeat(gateway):
    session = gateway.connect(ADMIN_TOKEN)
    session.conf.set("spark.sql.session.timeZone", "America/New_York")
    instant = datetime.datetime(2026, 11, 1, 6, 30, 0, 7, tzinfo=datetime.timezone.utc)
    nested = F.array(F.struct(F.create_map(F.lit(1), F.lit(instant)).alias("m"), F.lit(None).alias("none")))
    row = session.sql("SELECT unix_micros(:t), unix_micros(:n[0].m[1]), :n[0].none", {"t": instant, "n": nested}).first()
    assert tuple(row) == (1793514600000007, 1793514600000007, None)


def test_a_date_that_connect_would_change_is_refused(ann):
    for day in (datetime.date(1582, 10, 4), datetime.date(1582, 10, 15), datetime.date(1, 1, 1)):
        assert ann.sql("SELECT CAST(:day AS STRING)", {"day": day}).first()[0] == day.isoformat()
    for skipped in (datetime.date(1582, 10, 10), datetime.datetime(1582, 10, 10, tzinfo=datetime.UTC)):
        with pytest.raises(Exception, match="cannot pass 1582-10-10"):
            ann.sql("SELECT :day", {"day": skipped}).collect()
