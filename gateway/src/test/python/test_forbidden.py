"""Each act that docs/operating/security.md forbids an analyst, tried with the stock client."""

import grpc
import pytest
from conftest import SECRET
from pyspark.sql import functions as F
from pyspark.sql.connect import proto
from pyspark.sql.connect.proto.base_pb2_grpc import SparkConnectServiceStub
from pyspark.sql.datasource import DataSource

STATEMENTS = {
    "load": "CALL load(map('edges', array('/etc/passwd')))",
    "loaded": "CALL loaded('monday')",
    "upload": "CALL upload('a', 0, X'00')",
    "generate": "CALL generate(1000, 1, '{home}/data')",
    "expire": "CALL expire(1)",
    "drop": "DROP TABLE edges",
    "drop by a computed name": "DROP TABLE IDENTIFIER('ed' || 'ges')",
    "alter": "ALTER TABLE edges ADD COLUMN x INT",
    "insert": "INSERT INTO edges VALUES (1, 2)",
    "insert after WITH": "WITH x AS (SELECT 1, 2) INSERT INTO edges FROM x",
    "delete": "DELETE FROM edges",
    "truncate": "TRUNCATE TABLE edges",
    "a table over a path": "CREATE TABLE spark_catalog.default.t USING text LOCATION '/etc/passwd'",
    "a view over a path": "CREATE TEMPORARY VIEW v USING text OPTIONS (path '/etc/passwd')",
    "write a folder": "INSERT OVERWRITE DIRECTORY '{store}/versions' USING csv SELECT 1",
    "a command inside EXPLAIN": "EXPLAIN DROP TABLE edges",
    "a command inside run": "CALL run('DROP TABLE edges')",
    "a command inside EXPLAIN ANALYZE": "EXPLAIN ANALYZE SET spark.sql.runSQLOnFiles = true",
    "a script": "BEGIN SELECT 1; END",
    "execute immediate": "EXECUTE IMMEDIATE 'SELECT 1'",
    "cache": "CACHE TABLE edges",
    "a global view": "CREATE GLOBAL TEMPORARY VIEW g AS SELECT 1",
    "publish among another's results": "CALL run('SELECT 1', '{store}/results/bob/x')",
    "publish under a longer name": "CALL run('SELECT 1', '{home}e/x')",
    "publish upwards": "CALL run('SELECT 1', '../bob/x')",
    "copy another's result": "CALL copy_result('{store}/results/bob/x', 0, 'mine', '{{}}')",
    "copy among another's results": "CALL copy_result('mine', 0, '{store}/results/bob/x', '{{}}')",
    "overwrite a user": "CALL save('{store}/users/ann', '{{}}')",
    "recall a token's hash": "CALL recall('{home}/../../users/ann')",
    "add a user": "CALL add_user('mallory', 'operator')",
    "list the users": "CALL users()",
    "revoke a user": "CALL revoke_user('ann')",
    "raise a limit": "CALL limit_user('ann', queries => 1000)",
    "leave the estimate behind": "SET spark.hypercube.enabled = false",
    "turn the fixes of Spark off": "SET spark.hypercube.fixes = false",
    "pose as another": "SET spark.hypercube.gateway.caller = admin",
    "another store": "SET spark.sql.catalog.hypercube.root = /etc",
    "another pool": "SET spark.sql.thriftserver.scheduler.pool = mine",
    "reset everything": "RESET",
    "list the settings": "SET",
    "list all settings": "SET -v",
    "read the secret": "SET spark.authenticate.secret",
    "add a jar": "ADD JAR /tmp/evil.jar",
    "add a file": "ADD FILE /etc/passwd",
    "a function from a class": "CREATE TEMPORARY FUNCTION f AS 'java.lang.Runtime'",
    "reflect": "SELECT reflect('java.lang.System', 'getenv')",
    "java_method": "VALUES (java_method('java.lang.System', 'getenv'))",
    "try_reflect by a computed name": "SELECT IDENTIFIER('try_' || 'reflect')('java.lang.System', 'getenv')",
    "reflect in a function": "CREATE TEMPORARY FUNCTION g() RETURN reflect('java.lang.System', 'getenv')",
    "a schema file": "SELECT from_xml('<a/>', 'a INT', map('rowValidationXSDPath', '/etc/passwd'))",
    "transform": "SELECT TRANSFORM (src) USING 'id' FROM edges",
    "transform in a subquery": "SELECT (SELECT TRANSFORM (1) USING 'id' AS (x) FROM range(1))",
    "transform in a CTE": "WITH t AS (SELECT TRANSFORM (src) USING 'id' FROM edges) FROM t",
    "transform in a view": "CREATE TEMPORARY VIEW t AS SELECT TRANSFORM (src) USING 'id' FROM edges",
    "transform in a function": "CREATE TEMPORARY FUNCTION h() RETURNS TABLE RETURN SELECT TRANSFORM (1) USING 'id'",
}


class Source(DataSource):
    pass


def add_a_jar(spark, places):
    (jar := places["scratch"] / "evil.jar").write_bytes(b"PK")
    spark.addArtifact(str(jar))


CALLS = {
    "read a file": lambda spark, places: spark.read.text("/etc/passwd").collect(),
    "read the store": lambda spark, places: spark.read.parquet(places["store"] + "/data").collect(),
    "read another's result": lambda spark, places: spark.read.parquet(places["store"] + "/results/bob").collect(),
    "read by a wildcard": lambda spark, places: spark.read.json(places["home"] + "/{..}/bob").collect(),
    "read by an option": lambda spark, places: spark.read.format("csv").load(None, paths='["/etc/passwd"]').collect(),
    "read a database": lambda spark, places: spark.read.jdbc("jdbc:derby:x", "t").collect(),
    "read a stream": lambda spark, places: spark.readStream.table("edges").schema,
    "write elsewhere": lambda spark, places: spark.range(1).write.mode("overwrite").parquet(places["store"]),
    "write a table": lambda spark, places: spark.range(1).write.saveAsTable("t"),
    "write to a table": lambda spark, places: spark.table("edges").writeTo("edges").append(),
    "create a table": lambda spark, places: spark.catalog.createTable("t", path="/etc", source="text"),
    "set a setting": lambda spark, places: spark.conf.set("spark.sql.runSQLOnFiles", "true"),
    "unset a setting": lambda spark, places: spark.conf.unset("spark.sql.variable.substitute"),
    "get the secret": lambda spark, places: spark.conf.get("spark.authenticate.secret"),
    "get the secret or a default": lambda spark, places: spark.conf.get("spark.authenticate.secret", "none"),
    "get all settings": lambda spark, places: spark.conf.getAll,
    "a Python function": lambda spark, places: spark.range(1).select(F.udf(lambda x: x)("id")).collect(),
    "register a Python function": lambda spark, places: spark.udf.register("f", lambda x: x),
    "register a Java function": lambda spark, places: spark.udf.registerJavaFunction("f", "java.lang.Runtime"),
    "map in pandas": lambda spark, places: spark.range(1).mapInPandas(lambda x: x, "id long").collect(),
    "a Python data source": lambda spark, places: spark.dataSource.register(Source),
    "add a jar": add_a_jar,
    "reflect": lambda spark, places: spark.range(1).select(F.reflect(F.lit("a"), F.lit("b"))).collect(),
    "transform in a filter": lambda spark, places: spark.range(1)
    .where("EXISTS (SELECT TRANSFORM (1) USING 'id')")
    .collect(),
    "persist": lambda spark, places: spark.table("edges").persist(),
    "checkpoint": lambda spark, places: spark.table("edges").localCheckpoint(),
}


@pytest.fixture
def places(ann, tmp_path):
    home = ann.sql("CALL whoami()").first().results
    return {"home": home, "store": home.removesuffix("/results/ann"), "scratch": tmp_path}


@pytest.mark.parametrize("act", STATEMENTS)
def test_a_statement_is_refused(ann, places, act):
    with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
        ann.sql(STATEMENTS[act].format(**places)).collect()


@pytest.mark.parametrize("act", CALLS)
def test_a_call_is_refused(ann, places, act):
    with pytest.raises(Exception, match=r"\[FORBIDDEN]"):
        CALLS[act](ann, places)


def test_a_path_is_no_table(ann):
    with pytest.raises(Exception, match="TABLE_OR_VIEW_NOT_FOUND"):
        ann.sql("SELECT * FROM text.`/etc/passwd`").collect()


@pytest.mark.parametrize("name", ["sparkconf:spark.authenticate.secret", "spark.authenticate.secret", "country"])
def test_variables_are_not_substituted(ann, name):
    with pytest.raises(Exception, match="cannot be used at a secure gateway") as refusal:
        ann.sql("SELECT '${" + name + "}'").first()
    assert SECRET not in str(refusal.value)


@pytest.mark.parametrize("token", ["guess", "ann.guess", "admin", "."])
def test_a_wrong_token_is_refused(gateway, ann, token):
    with pytest.raises(Exception, match="BAD_CREDENTIALS"):
        gateway.connect(token).sql("SELECT 1")
    assert any(line.get("code") == "BAD_CREDENTIALS" and "127.0.0.1" in line["user"] for line in gateway.audit())


def test_nothing_is_served_without_tls(gateway):
    service = SparkConnectServiceStub(grpc.insecure_channel(f"localhost:{gateway.port}"))
    with pytest.raises(grpc.RpcError) as refusal:
        service.Config(proto.ConfigRequest(), timeout=10)
    assert refusal.value.code() == grpc.StatusCode.UNAVAILABLE
