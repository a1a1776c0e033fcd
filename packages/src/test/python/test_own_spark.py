"""The packages as a site uses them: installed outside the checkout, beside an Iceberg REST catalog on S3."""

import importlib
import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import textwrap
import time
from pathlib import Path

import pytest
from pyspark.sql import SparkSession

from s3_server import AWS_ENVIRONMENT, ROOT, WEED, S3Server

pytestmark = pytest.mark.timeout(1500)

PAYMENTS = "SELECT id, pmod(hash(id), 900) AS payer, pmod(hash(id, 1), 900) AS payee FROM range({}, {}, 1, 1)"
RING = "SELECT a.id AS x, b.id AS y, c.id AS z FROM db.pay a, db.pay b, db.pay c"
RING += " WHERE a.payee = b.payer AND b.payee = c.payer AND c.payee = a.payer"
FIRST = {"ada/ring": RING, "gated": "SELECT gate(sum(id)) AS total FROM db.pay"}
LATER = {
    "ben/ring": RING + " AND a.id < b.id",
    "ben/same": RING + "  AND a.id < b.id",
    "ben/back": "SELECT id FROM db.pay a WHERE EXISTS (SELECT 1 FROM db.pay WHERE payer = a.payee AND payee = a.payer)",
}


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("installed")
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    subprocess.run([*pip, "wheel", "--no-deps", "--no-build-isolation", "--wheel-dir", folder, ROOT], check=True)
    subprocess.run([*pip, "install", "--no-deps", "--no-index", "--target", folder, *folder.glob("*.whl")], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(folder)
        patch.chdir(tmp_path_factory.mktemp("work"))
        own = {"PYTHONPATH": str(folder), "PYSPARK_PYTHON": sys.executable, "SPARK_LOCAL_IP": "127.0.0.1"}
        for name, value in (AWS_ENVIRONMENT | own).items():
            patch.setenv(name, value)
        yield folder


@pytest.fixture(scope="module")
def hypercube(installed):
    return importlib.import_module("hypercube")


@pytest.fixture(scope="module")
def settings(installed, tmp_path_factory):
    if not WEED:
        pytest.skip("SeaweedFS is not installed. .ci/run shows how to get it.")
    with S3Server(tmp_path_factory.mktemp("s3")) as server:
        yield server.spark_settings() | {
            "spark.master": "local[4]",
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.sql.shuffle.partitions": "2",
            "spark.serializer": "org.apache.spark.serializer.KryoSerializer",
            "spark.sql.defaultCatalog": "lake",
            "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
            "spark.jars": ",".join(map(str, sorted(ROOT.glob("packages/target/lake-jars/*.jar")))),
        }


@pytest.fixture(scope="module")
def spark(hypercube, settings):
    connect = {
        "spark.plugins": "org.apache.spark.sql.connect.SparkConnectPlugin",
        "spark.connect.grpc.binding.address": "127.0.0.1",
        "spark.connect.grpc.binding.port": "0",
    }
    with hypercube.configure(SparkSession.builder.config(map=settings | connect)).getOrCreate() as session:
        session.sql("CREATE NAMESPACE db")
        session.udf.register("gate", lambda value: value, "bigint")
        yield session


@pytest.fixture(scope="module")
def plain(spark):
    session = spark.newSession()
    session.conf.set("spark.hypercube.enabled", "false")
    return session


class Bucket:
    def __init__(self, spark):
        self.path = spark._jvm.org.apache.hadoop.fs.Path
        self.files = self.path("s3a://results/").getFileSystem(spark._jsc.hadoopConfiguration())

    def has(self, url):
        return self.files.exists(self.path(url))

    def move(self, url, to):
        assert self.files.rename(self.path(url), self.path(to))


def rows(frame):
    return sorted(map(tuple, frame.collect()))


def write_queries(folder, queries):
    for name, sql in queries.items():
        file = folder / f"{name}.sql"
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(sql, encoding="utf-8-sig")
    return folder


def command(installed, *arguments):
    done = subprocess.run([installed / "bin" / "hypercube", *arguments, "--json"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout)


def wait_for(condition, process):
    while not (found := condition()):
        assert process.poll() is None
        time.sleep(0.2)
    return found


def opened_if_read(pipe):
    try:
        return os.fdopen(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK), "w")
    except OSError:
        return None


def test_a_killed_night_resumes_on_its_snapshot(hypercube, settings, spark, plain, tmp_path):
    plain.sql("CREATE TABLE db.pay (id LONG, payer LONG, payee LONG) TBLPROPERTIES (write.delete.mode 'merge-on-read')")
    plain.sql("INSERT INTO db.pay " + PAYMENTS.format(0, 9000))
    plain.sql("DELETE FROM db.pay WHERE id % 7 = 0")
    expected = {name: rows(plain.sql(sql.replace("gate(", "("))) for name, sql in (FIRST | LATER).items()}
    queries, out, pipe = write_queries(tmp_path / "queries", FIRST), "s3a://results/night", tmp_path / "pipe"
    os.mkfifo(pipe)
    script = [sys.executable, Path(__file__).with_name("doomed_night.py"), json.dumps(settings), queries, out, pipe]
    with subprocess.Popen(script, process_group=0) as doomed:
        try:
            gate = wait_for(lambda: opened_if_read(pipe), doomed)
            plain.sql("INSERT INTO db.pay " + PAYMENTS.format(9000, 12000))
            plain.sql("DELETE FROM db.pay WHERE id % 5 = 0")
            wait_for(lambda: Bucket(spark).has(f"{out}/ada/ring/_report.json"), doomed)
        finally:
            os.killpg(doomed.pid, signal.SIGKILL)
    gate.close()
    assert not Bucket(spark).has(f"{out}/gated")
    assert rows(plain.sql(LATER["ben/ring"])) != expected["ben/ring"]

    night = hypercube.night(spark, write_queries(queries, LATER), out)

    assert night.status == "complete", night.queries
    for name, answer in expected.items():
        assert answer and rows(plain.read.parquet(f"{out}/{name}")) == answer, name
    assert {query["name"]: len(query["runs"]) for query in night.fields["queries"]}["ada/ring"] == 1
    report = spark.sql("CALL recall(:url)", {"url": f"{out}/ben/back/_report.json"}).first().text
    assert json.loads(report)["reduction"]["passes"] > 0


def test_a_half_published_result_cannot_be_read_and_is_completed_later(spark, plain):
    draft, out, bucket = "s3a://results/draft", "s3a://results/half", Bucket(spark)

    def run(sql, place):
        return json.loads(spark.sql("CALL run(:sql, :out)", {"sql": sql, "out": place}).first().report)

    assert run("SELECT id, repeat('x', 1000) AS pad FROM range(0, 40000, 1, 2)", draft)["parts"] == 2
    choice = {"draft": draft, "parts": [f"part-0000{part}.parquet" for part in range(3)]}
    spark.sql("CALL save(:url, :text)", {"url": f"{out}/_draft.json", "text": json.dumps(choice)})
    spark.sql("CALL save(:url, 'a rival', if_absent => true)", {"url": f"{out}/_draft.json"})
    bucket.move(f"{draft}/part-00002.parquet", "s3a://results/withheld")
    with pytest.raises(Exception, match="part-00002"):
        run("SELECT 1", out)
    assert bucket.has(f"{out}/part-00001.parquet") and not bucket.has(f"{out}/_report.json")
    with pytest.raises(Exception, match="part-00000"):
        plain.read.schema("id LONG").parquet(out).count()

    bucket.move("s3a://results/withheld", f"{draft}/part-00002.parquet")
    with pytest.raises(Exception, match="OUTPUT_EXISTS"):
        run("SELECT 1", out)
    assert bucket.has(f"{out}/_report.json") and plain.read.parquet(out).count() == 40000


def kinds_of_pins(out):
    """A table has one pin for itself, and a copy for each name by which it was read."""
    names = (json.loads(pin.read_text())["name"] for pin in out.glob("_pins/*.json"))
    return sorted(re.match(r"Folder|\w+ \w+", name)[0] for name in names)


def test_the_command_and_the_reports_work_on_the_sites_connect_server(installed, hypercube, spark, plain, tmp_path):
    plain.sql("CREATE TABLE db.other (id LONG, payer LONG, payee LONG)")
    plain.sql("INSERT INTO db.other " + PAYMENTS.format(0, 5000))
    ring = RING.replace("db.pay", "db.other")
    expected = rows(plain.sql(ring))
    assert hypercube.explain(spark, ring).estimated_rows > 0
    assert json.loads(spark.sql("EXPLAIN ANALYZE " + ring).first().report)["result_rows"] == len(expected)

    server = getattr(spark._jvm.org.apache.spark.sql.connect.service, "SparkConnectService$")
    port = getattr(server, "MODULE$").localPort()
    queries = write_queries(tmp_path / "queries", {"ring": ring})
    command(installed, "night", queries, "--out", tmp_path / "out", "--connect", f"sc://127.0.0.1:{port}")
    assert rows(plain.read.parquet(str(tmp_path / "out" / "ring"))) == expected
    assert kinds_of_pins(tmp_path / "out") == ["Iceberg UUID", "Iceberg table"]


@pytest.mark.parametrize("mode", ["copy-on-write", "merge-on-read"])
def test_a_merge_keeps_a_matched_row_once(spark, mode):
    properties = f"TBLPROPERTIES ('write.merge.mode' = '{mode}')"
    spark.sql(f"CREATE OR REPLACE TABLE db.kept USING iceberg {properties} AS SELECT id FROM range(10)")
    spark.sql(
        "MERGE INTO db.kept t USING (SELECT id % 8 AS id FROM range(80)) s ON t.id = s.id"
        " WHEN NOT MATCHED BY SOURCE THEN DELETE"
    )
    assert rows(spark.table("db.kept")) == [(id,) for id in range(8)]


def test_a_night_over_parquet_needs_no_jar_of_iceberg(installed, tmp_path):
    script = """
        import hypercube, pyspark.sql
        builder = pyspark.sql.SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false")
        spark = hypercube.configure(builder).getOrCreate()
        spark.sql("SELECT id, id AS payer, (id + 1) % 3 AS payee FROM range(5)").write.saveAsTable("pay")
        night = hypercube.night(spark, {"ring": input()}, "out")
        assert night.queries[0].result_rows == 3, night.queries
        for first in (0, 1):
            named = hypercube.night(spark, {"a/ids": f"SELECT id FROM range({first}, {first + 2})"}, name=f"n{first}")
            assert named.status == "complete", named.queries
        assert hypercube.results(spark, "a/ids", night="n0").collect() == [(0,), (1,)]
        changes = sorted(hypercube.result_changes(spark, "a/ids", ["id"]).collect())
        assert changes == [(0, "gone"), (1, "continuing"), (2, "new")], changes
    """
    ring = RING.replace("db.", "")
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], input=ring, text=True, cwd=tmp_path, check=True)
    assert kinds_of_pins(tmp_path / "out") == ["Folder", "Parquet table"]


def test_a_night_keeps_no_result_of_other_settings(installed: Path, tmp_path: Path) -> None:
    script = """
        import hypercube, pyspark.sql
        def start(settings):
            builder = pyspark.sql.SparkSession.builder.master("local[2]").config("spark.ui.enabled", "false")
            return hypercube.configure(builder.config(map=settings)).getOrCreate()
        def kept(spark):
            queries = {"param": "SELECT :d AS n", "plain": "SELECT 1 AS n", "variable": "SELECT ${spark.day} AS n"}
            return [one.name for one in hypercube.night(spark, queries, "out").queries if one.status == "complete"]
        spark = start({"spark.day": 1, "spark.hypercube.param.d": 1})
        assert kept(spark) == kept(spark) == ["param", "plain", "variable"]
        spark.conf.set("spark.sql.ansi.enabled", False)
        assert kept(spark) == []
        spark.stop()
        assert kept(start({"spark.day": 2, "spark.hypercube.param.d": 2})) == ["plain"]
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)


def test_the_sites_own_statements_keep_their_parameters_and_variables(installed, tmp_path):
    script = """
        import hypercube, pyspark.sql, pytest
        builder = pyspark.sql.SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
        spark = hypercube.configure(builder).getOrCreate()
        assert spark.sql("SELECT 5-:d AS six", {"d": -1}).first()[0] == 6
        assert spark.sql("SELECT array(?, ?, ?, ?, ?, ?, ?)", list(range(7))).first()[0] == list(range(7))
        with pytest.raises(Exception, match="has no value"):
            spark.sql("SELECT '${town}'")
        spark.sql("SET town = Burlington -- the usual")
        assert spark.sql("SELECT '${town}'").first()[0] == "Burlington"
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)


def test_a_write_has_the_safe_committer_unless_the_site_chose_one(installed: Path, tmp_path: Path) -> None:
    script = """
        import hypercube, pyspark.sql, pytest
        def start(settings):
            builder = pyspark.sql.SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
            return hypercube.configure(builder.config(map=settings)).getOrCreate()
        protocol = "spark.sql.sources.commitProtocolClass"
        spark = start({})
        spark.range(3).write.parquet("out")
        with pytest.raises(Exception, match="bad row"):
            spark.range(3).selectExpr("int(raise_error('bad row'))").write.mode("overwrite").parquet("out")
        assert spark.read.parquet("out").count() == 3
        spark.stop()
        spark = start({"spark.hadoop.fs.s3a.committer.name": "magic"})
        assert "StagedWrites" not in spark.conf.get(protocol)
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)


def test_an_overwrite_of_a_hive_table_at_a_given_path_keeps_no_old_row(installed: Path, tmp_path: Path) -> None:
    script = """
        import os, hypercube, pyspark.sql
        builder = pyspark.sql.SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
        builder = builder.enableHiveSupport().config("hive.exec.dynamic.partition.mode", "nonstrict")
        spark = hypercube.configure(builder).getOrCreate()
        for name, form, partitions in ("a", "textfile", []), ("b", "parquet", []), ("c", "textfile", ["day"]):
            for first in 0, 10, 20:
                rows = spark.range(first, first + 2).selectExpr("int(id % 2) AS day", "id")
                write = rows.write.format("hive").option("fileFormat", form).option("path", os.path.abspath(name))
                write.saveAsTable(name, mode="overwrite", partitionBy=partitions or None)
                found = sorted((row.id, row.day) for row in spark.table(name).collect())
                assert found == [(first, 0), (first + 1, 1)], (name, found)
                if first == 10:
                    spark.sql(f"DROP TABLE {name}")
        assert len(spark.catalog.listTables()) == 3
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)


def test_an_rdds_random_split_reads_sorted_partitions(installed: Path, tmp_path: Path) -> None:
    script = """
        import hypercube, pyspark.sql
        settings = {"spark.ui.enabled": "false", "spark.hypercube.yieldBytes": "0", "spark.hypercube.workers": "12"}
        builder = pyspark.sql.SparkSession.builder.master("local[2]").config(map=settings)
        spark = hypercube.configure(builder).getOrCreate()
        joined = spark.sql("SELECT a.id FROM range(3000) a JOIN range(3000) b ON 2999 - a.id = b.id")
        grouped, collected = (joined.selectExpr("hash(id)").distinct() for _ in range(2))
        assert len(collected.collect()) == 3000
        unjoined = spark.range(3000).selectExpr("hash(id)").distinct()
        for frame in (unjoined, joined, grouped, collected):
            partitions = frame.rdd.map(lambda row: row[0]).randomSplit([1], 7)[0].glom().collect()
            assert sum(map(len, partitions)) == 3000 and all(part == sorted(part) for part in partitions)
    """
    subprocess.run([sys.executable, "-c", textwrap.dedent(script)], cwd=tmp_path, check=True)


def test_the_command_runs_a_night_by_itself(installed, tmp_path):
    (tmp_path / "pay.csv").write_text("id,payer,payee\n1,1,2\n2,2,3\n3,3,1\n4,3,4\n")
    command(installed, "load", f"pay={tmp_path / 'pay.csv'}")
    queries = write_queries(tmp_path / "queries", {"ring": RING.replace("db.", "")})
    assert command(installed, "night", queries, "--out", tmp_path / "out")["queries"][0]["result_rows"] == 3


def test_the_archive_runs_outside_the_checkout(tmp_path):
    subprocess.run([ROOT / "packages" / "archive", tmp_path / "all.tar"], check=True)
    with tarfile.open(tmp_path / "all.tar") as archive:
        archive.extractall(tmp_path)
    (tmp_path / "all.tar").unlink()
    assert (tmp_path / "hypercube/cluster/hypercube-node.service").is_file()
    assert list(tmp_path.glob("hypercube/target/dist/build-*/hdfs/hadoop-hdfs-*.jar"))
    assert subprocess.check_output([tmp_path / "hypercube" / "hypercube", "--version"]).startswith(b"hypercube ")
