"""Code and paths hidden inside requests that are otherwise allowed."""

import base64
import datetime
import decimal
import json
import pathlib
import pickle
import struct

import pyarrow
import pyarrow.parquet
import pytest
from pyspark.sql import functions as F
from pyspark.sql.connect import proto
from pyspark.sql.types import IntegerType, StructType, UserDefinedType, VariantVal

JAVA_TYPE = {"type": "udt", "class": "org.apache.spark.sql.test.ExamplePointUDT", "pyClass": "x", "sqlType": "integer"}
JAVA_IN_A_UNIT = 'DAY".concat(System.getProperty("user.name")) + "'


class Trap:
    def __reduce__(self):
        return pytest.fail, ("the client ran a pickle",)


class Wrapped(UserDefinedType):
    sqlType = classmethod(lambda cls: IntegerType())
    module = classmethod(lambda cls: "test_smuggling")


PYTHON_TYPE = {
    "type": "udt",
    "pyClass": "os.Missing",
    "serializedClass": base64.b64encode(pickle.dumps(Trap())).decode(),
    "sqlType": "integer",
}


def schema(type, **metadata):
    return json.dumps({"type": "struct", "fields": [{"name": "a", "type": type, "nullable": True, "metadata": metadata}]})


def compute(spark, column):
    return spark.range(1).select(column).collect()


def parse(schema, **options):
    return F.from_json(F.lit("{}"), schema, options or None)


WITH_A_DEFAULT = schema("string", EXISTS_DEFAULT="from_xml('<a/>', 'a INT', map('rowValidationXSDPath', '/etc/passwd'))")
WRAPPED = StructType().add("a", Wrapped())
MOMENT = "timestamp_seconds(id)"

ACTS = {
    "Java in the unit of an addition": lambda spark, home: compute(
        spark, F.timestamp_add(JAVA_IN_A_UNIT, "id", F.expr(MOMENT))
    ),
    "Java in the unit of a difference": lambda spark, home: compute(
        spark, F.timestamp_diff(JAVA_IN_A_UNIT, F.expr(MOMENT), F.expr(MOMENT))
    ),
    "a class as a JSON option": lambda spark, home: compute(spark, parse("a INT", Compression="java.lang.Thread")),
    "a class as a CSV option": lambda spark, home: spark.sql(
        "SELECT schema_of_csv('1', map('codec', 'java.lang.Thread'))"
    ).collect(),
    "a pickle in from_json": lambda spark, home: parse_and_write(spark, home, PYTHON_TYPE),
    "a pickle in local rows": lambda spark, home: spark.createDataFrame([], WRAPPED).collect(),
    "a pickle in a reader's schema": lambda spark, home: spark.read.schema(schema(PYTHON_TYPE)).json(home).schema,
    "a pickle in a cast": lambda spark, home: compute(spark, F.lit(None).cast(Wrapped())),
    "a default in from_json": lambda spark, home: compute(spark, parse(WITH_A_DEFAULT).isNull()),
    "a default in a subquery": lambda spark, home: spark.sql(
        "SELECT 1 WHERE EXISTS (SELECT 1 FROM range(1) WHERE from_json('{}', :s) IS NULL)", {"s": WITH_A_DEFAULT}
    ).collect(),
    "a default in a reader's schema": lambda spark, home: spark.read.schema(WITH_A_DEFAULT).json(home).count(),
    "a default in an alias": lambda spark, home: compute(spark, F.lit(1).alias("a", metadata={"EXISTS_DEFAULT": "1"})),
}


def parse_and_write(spark, home, type):
    spark.range(1).select(parse(schema(type))).write.parquet(home + "/typed")


@pytest.fixture(scope="module")
def home(ann):
    ann.sql("CALL save('smuggled/empty.json', '')")
    return ann.sql("CALL whoami()").first().results + "/smuggled"


def file_with_footer(home, name, type):
    """As if the analyst had found a way to write these very bytes."""
    table = pyarrow.table({"a": pyarrow.array([1], pyarrow.int32())})
    footer = {"org.apache.spark.sql.parquet.row.metadata": schema(type)}
    pyarrow.parquet.write_table(table.replace_schema_metadata(footer), f"{home.removeprefix('file:')}/{name}")
    return f"{home}/{name}"


@pytest.mark.parametrize("act", ACTS)
def test_an_act_is_refused_and_audited(gateway, ann, home, act):
    before = len(gateway.audit())
    with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
        ACTS[act](ann, home)
    assert ("ann", "refused") in [(line["user"], line["status"]) for line in gateway.audit()[before:]]


def test_a_class_named_in_a_schema_is_not_loaded(ann, home):
    with pytest.raises(Exception, match="PARSE_SYNTAX_ERROR"):
        parse_and_write(ann, home, JAVA_TYPE)
    assert ann.read.parquet(file_with_footer(home, "java.parquet", JAVA_TYPE)).dtypes == [("a", "int")]


def test_a_pickle_in_a_footer_does_not_reach_an_operator(admin, home):
    with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
        admin.read.parquet(file_with_footer(home, "python.parquet", PYTHON_TYPE)).schema


def test_a_forged_log_of_a_stream_lists_no_file_elsewhere(gateway, ann, home):
    secret = pathlib.Path(gateway.folder, "store/results/bob/day=1/rings.csv")
    secret.parent.mkdir(parents=True)
    secret.write_text("for bob alone\n")
    entry = {"path": f"file://{secret}", "size": 14, "isDir": False, "action": "add"}
    entry |= {"modificationTime": 0, "blockReplication": 1, "blockSize": 14}
    ann.sql("CALL save('smuggled/stream/_spark_metadata/0', :log)", {"log": "v1\n" + json.dumps(entry)})
    assert ann.read.schema("line STRING").csv(home + "/stream").collect() == []


def test_a_hint_does_not_lift_the_limit_on_rows(gateway, add_user):
    hinting = gateway.connect(add_user("hinting", ", estimated_rows => 10"))
    with pytest.raises(Exception, match="the limit of hinting is 10"):
        hinting.sql("SELECT /*+ MERGE(a, b) */ count(*) FROM edges a JOIN edges b ON a.dst = b.src").collect()
    with pytest.raises(Exception, match="the limit of hinting is 10"):
        hinting.table("edges").join(F.broadcast(hinting.table("edges")), "src").count()


def test_the_same_functions_work_when_used_plainly(ann):
    later = F.timestamp_add("day", F.lit(2), F.expr(MOMENT))
    assert compute(ann, F.timestamp_diff("HOUR", F.expr(MOMENT), later))[0][0] == 48
    assert compute(ann, parse("a INT", mode="FAILFAST"))[0][0].a is None


def touching(file):
    return f"SELECT TRANSFORM (1) USING 'touch {file}' AS (x) FROM range(1)"


def test_the_window_of_rings_is_not_read_as_sql(ann, tmp_path):
    field = f"a', 1).a + (SELECT count(*) FROM ({touching(tmp_path / 'ran')})) --"
    hops = "TABLE(VALUES (1, 2, 1), (2, 1, 2) t(s, d, t))"
    rings = f"SELECT * FROM rings({hops}, 's', 'd', 2, time => 't', window => named_struct(:field, 1))"
    with pytest.raises(Exception, match="BAD_ARGUMENT"):
        ann.sql(rings, {"field": field}).collect()
    assert not (tmp_path / "ran").exists()


def test_a_plan_that_no_parser_has_checked_runs_no_command_and_reads_no_path(gateway, admin, ann, tmp_path):
    """A view of a DataFrame is kept as a plan, so it stands here for any way round the analyst's parser."""
    admin.sql(touching(tmp_path / "ran")).createOrReplaceGlobalTempView("command")
    admin.read.text(str(gateway.folder / "admin")).createOrReplaceGlobalTempView("secret")
    for query in ("FROM global_temp.command", "SELECT (SELECT max(value) FROM global_temp.secret)"):
        with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
            ann.sql(query).collect()
        with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
            admin.sql("CALL run(:sql, analyst => 'ann')", {"sql": query})
    assert not (tmp_path / "ran").exists()
    admin.table("global_temp.command").collect()
    assert (tmp_path / "ran").exists()


@pytest.mark.parametrize("query", [touching("{ran}"), "SELECT * FROM edges WITH ('path' = '/etc')"])
def test_a_nights_query_has_an_analysts_rights_whoever_sends_it(gateway, admin, tmp_path, query):
    sql = query.format(ran=tmp_path / "ran")
    for call in ("CALL check(:sql, expect => true)", "CALL run(:sql, analyst => 'ann')"):
        with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
            admin.sql(call, {"sql": sql})
    plan = admin.sql("CALL explain_batch(:queries)", {"queries": json.dumps({"ann/x": sql})}).first().plan
    assert json.loads(plan)["mistakes"]["ann/x"]["code"] == "FORBIDDEN"
    assert not (tmp_path / "ran").exists()
    admin.sql("CALL run(:sql)", {"sql": sql})


def test_a_nights_hints_are_ignored_as_an_analysts_are(admin):
    sql = "WITH c AS (SELECT /*+ MERGE(a, b) */ count(*) FROM edges a JOIN edges b ON a.dst = b.src) FROM c"
    for call, is_ours in (("CALL run(:sql, analyst => 'ann')", True), ("CALL run(:sql)", False)):
        assert bool(json.loads(admin.sql(call, {"sql": sql}).first().report)["blocks"]) == is_ours


@pytest.mark.parametrize("offsets", [(0, 3, 4000), (0, 4000, 5), (0, 5, 3)])
@pytest.mark.parametrize("column", [["abc", "de"], [[{"s": "abc"}, {"s": "de"}]], [[7, 7, 7], [7, 7]]])
def test_local_rows_read_no_memory_beyond_their_own(ann, column, offsets):
    table, stream = pyarrow.table({"s": column}), pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(stream, table.schema) as writer:
        writer.write_table(table)
    plan, honest = proto.Plan(), stream.getvalue().to_pybytes()
    plan.root.local_relation.data = honest.replace(struct.pack("<3i", 0, 3, 5), struct.pack("<3i", *offsets))
    with pytest.raises(Exception, match="not valid Arrow data"):
        ann.client.to_table(plan, {})


def test_honest_local_rows_of_every_kind_pass(ann):
    now = datetime.datetime(2027, 1, 5, 12)
    row = ("é", b"b", 1.5, True, decimal.Decimal("1.5"), now, now.date(), now - now, [["a"], []], {"k": None}, (1, "x"), None)
    kinds = "string binary double boolean decimal(9,2) timestamp date".split() + ["interval day to second"]
    kinds += ["array<array<string>>", "map<string,int>", "struct<a:int,b:string>", "void"]
    columns = ", ".join(f"c{at} {kind}" for at, kind in enumerate(kinds))
    for rows in ([row, (None,) * len(row)], [(None,) * len(row)], []):
        assert ann.createDataFrame(rows, columns).count() == len(rows)


@pytest.mark.parametrize("start", [0, 1, 3])
def test_an_honest_slice_of_an_arrow_table_passes(ann, start):
    """Arrow's writer leaves offsets in a slice that belong to none of its rows."""
    table = pyarrow.table({"l": [[str(n)] * (n % 3) for n in range(99)]}).slice(start, 1)
    assert [row.asDict() for row in ann.createDataFrame(table).collect()] == table.to_pylist()


NO_KEYS = b"\x01\0\0"
SEVEN = b"\x0c\x07"
SEVEN_TWICE_IN_ONE_PLACE = b"\x03\x02\0\0\x02" + SEVEN
NESTINGS = {
    "variant": lambda value: value,
    "array<variant>": lambda value: [None, value],
    "map<int, struct<a: int, b: variant>>": lambda value: {1: None, 2: (3, value)},
}


@pytest.mark.parametrize("kind", NESTINGS)
def test_local_rows_with_a_malformed_variant_are_refused(ann, admin, kind):
    def rows(session, value, metadata):
        return session.createDataFrame([(NESTINGS[kind](VariantVal(value, metadata)),), (None,)], f"v {kind}")

    for session in (ann, admin):
        assert "7" in rows(session, SEVEN, NO_KEYS).selectExpr("string(v)").first()[0]
        for value, metadata in ((SEVEN, b""), (SEVEN_TWICE_IN_ONE_PLACE, NO_KEYS)):
            with pytest.raises(Exception, match="malformed VARIANT"):
                rows(session, value, metadata).count()


def test_bytes_that_are_read_back_as_a_variant_are_checked(ann, home):
    def read_back(name, value):
        parts = F.struct(F.lit(value).alias("value"), F.lit(NO_KEYS).alias("metadata"))
        ann.range(1).select(parts.alias("v")).write.parquet(f"{home}/{name}")
        return ann.read.schema("v variant").parquet(f"{home}/{name}")

    sound, malformed = read_back("sound", b"\x03\x01\0\x02" + SEVEN), read_back("malformed", SEVEN_TWICE_IN_ONE_PLACE)
    for use in ("to_json(v)", "string(v::array<int>)"):
        assert sound.selectExpr(use).first()[0] == "[7]"
        with pytest.raises(Exception, match="FAILED_READ_FILE"):
            malformed.selectExpr(use).collect()


def test_no_literal_passes_its_bytes_off_as_a_variant(ann):
    plan = proto.Plan()
    plan.root.sql.query = "SELECT typeof(:v) AS kind"
    literal = plan.root.sql.named_arguments["v"].literal
    literal.data_type.array.element_type.variant.SetInParent()
    literal.array.elements.add().binary = SEVEN
    with pytest.raises(Exception, match="Unsupported Literal Type"):
        ann.client.to_table(plan, {})


def test_use_does_not_let_an_analyst_drop_a_shared_view(gateway, admin, add_user):
    admin.sql("CREATE VIEW spark_catalog.default.common AS SELECT 42")
    visitor = gateway.connect(add_user("visitor"))
    visitor.sql("USE spark_catalog.default")
    visitor.sql("DROP VIEW IF EXISTS absent")
    visitor.sql("CREATE TEMPORARY VIEW common AS SELECT 1")
    visitor.sql("DROP VIEW Common")
    for statement in ("DROP VIEW common", "DROP VIEW IF EXISTS common", "CREATE OR REPLACE VIEW common AS SELECT 1"):
        with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
            visitor.sql(statement)
    assert visitor.table("common").first()[0] == 42


def test_the_limit_on_rows_is_told_as_a_refusal(gateway, add_user):
    frugal = gateway.connect(add_user("frugal", ", estimated_rows => 10"))
    pairs = "SELECT a.src AS x, b.dst AS y FROM edges a JOIN edges b ON a.dst = b.src"
    for query in (pairs, f"SELECT (SELECT sum(x ^ y) FROM ({pairs}))", "SELECT * FROM edges WHERE src NOT IN (SELECT dst FROM edges)"):
        with pytest.raises(Exception, match=r"^\[FORBIDDEN] The query would shuffle"):
            frugal.sql(query).collect()
    with pytest.raises(Exception, match=r"^\[FORBIDDEN] The query would shuffle"):
        frugal.sql(pairs).selectExpr("x", "(x + y) % 3 AS k").groupBy("x").pivot("k").count().columns


def test_a_query_that_fails_while_a_schema_is_found_is_audited_as_failed(gateway, ann):
    with pytest.raises(Exception, match="DIVIDE_BY_ZERO"):
        ann.table("edges").selectExpr("src", "1 / dst AS k").groupBy("src").pivot("k").count().columns
    lines = [line for line in gateway.audit() if (line["user"], line["action"]) == ("ann", "explain")]
    assert lines[-1]["status"] == "failed"
