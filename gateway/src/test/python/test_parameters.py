"""A parameter stands for its own value, and for nothing else."""

import uuid

import pytest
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
