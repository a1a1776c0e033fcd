"""Whatever analysts write, the store keeps room for the day's load."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession

from conftest import ADMIN_TOKEN, SecureGateway, running
from known_issue import known_issue

RESERVE_MIB, SPARE_MIB = 1024, 16
ENDLESS = "SELECT sha2(string(id), 512) AS text FROM range(0, 1000000000, 1, 2)"
REFUSAL = "DISK_FULL.*kept for loads"


class CrampedGateway(SecureGateway):
    """Its store is on a small disk that only its process has mounted. The reserve is the default one."""

    def settings(self) -> str:
        return f"{super().settings()}spark.hypercube.gateway.quarantineFolder={self.folder}/quarantine\n"

    def start(self) -> None:
        (self.folder / "store").mkdir()
        boot = f'mount -t tmpfs -o size={RESERVE_MIB + SPARE_MIB}m tmpfs {self.folder}/store && exec "$@"'
        mounted = ["unshare", "--mount", "sh", "-c", boot, "boot"]
        if subprocess.run([*mounted, "true"], check=False).returncode:
            pytest.skip("needs the right to mount")
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("GATEWAY_COMMAND", json.dumps(mounted + json.loads(os.environ["GATEWAY_COMMAND"])))
            super().start()
        self.store = Path(f"/proc/{self.process.pid}/root{self.folder}/store")
        self.admin = self.connect(ADMIN_TOKEN)
        self.ann = self.connect(self.admin.sql("CALL add_user('ann')").first().token)

    def kill(self) -> None:
        if self.process:
            super().kill()


@pytest.fixture(scope="module")
def cramped() -> Iterator[CrampedGateway]:
    yield from running(CrampedGateway)


def await_room(spark: SparkSession, wanted: bool) -> None:
    """The gateway goes by its last look at the disk."""
    while True:
        try:
            spark.sql("CALL save('note', 'text')")
            has_room = True
        except PySparkException:
            has_room = False
        if has_room == wanted:
            return
        time.sleep(0.05)


@pytest.mark.parametrize(
    "write",
    [
        lambda spark: spark.sql("CALL run(:sql, out => 'endless')", {"sql": ENDLESS}),
        lambda spark: spark.sql("CALL run(:sql)", {"sql": ENDLESS}),
        lambda spark: spark.sql(f"CREATE TABLE endless AS {ENDLESS}"),
        lambda spark: spark.sql(ENDLESS).write.csv(spark.sql("CALL whoami()").first().results + "/frame"),
    ],
    ids=["published", "handed over", "table", "data frame"],
)
def test_a_write_that_reaches_the_reserve_stops_and_leaves_no_rows(
    cramped: CrampedGateway, write: Callable[[SparkSession], object]
) -> None:
    await_room(cramped.ann, True)
    with pytest.raises(PySparkException, match=REFUSAL):
        write(cramped.ann)
    while shutil.disk_usage(cramped.store).used > 1 << 20:
        time.sleep(0.05)


def test_the_reserve_is_for_operators_while_analysts_can_read_and_drop(cramped: CrampedGateway) -> None:
    ann = cramped.ann
    await_room(ann, True)
    ann.sql("CREATE TABLE mine AS SELECT 1 AS id")
    ann.sql("CALL run('SELECT 1', out => 'first')")
    ballast = cramped.store / "ballast"
    ballast.write_bytes(bytes(SPARE_MIB << 20))
    await_room(ann, False)
    for statement in (
        "CALL run('SELECT 1', out => 'second')",
        "CALL copy_result('first', 0, 'second', '{}')",
        """CALL night('{"one": "SELECT 1"}', 'second')""",
        "CALL save('second', 'text')",
        "INSERT INTO mine VALUES (2)",
    ):
        with pytest.raises(PySparkException, match=REFUSAL):
            ann.sql(statement)
    assert not list(cramped.store.glob("results/ann/*second*"))

    (cramped.folder / "day.csv").write_text("src,dst\n1,2\n")
    cramped.admin.sql("CALL load(map('day', array(:path)))", {"path": str(cramped.folder / "day.csv")})
    cramped.admin.sql("CALL run('SELECT * FROM day', out => 'tonight')")
    assert json.loads(ann.sql("CALL run('SELECT * FROM day')").first().report)["result_rows"] == 1
    ann.sql("DROP TABLE mine")
    ballast.unlink()
    await_room(ann, True)


def test_saved_work_is_reported_and_kept_at_the_reserve_and_rows_can_be_removed(cramped: CrampedGateway) -> None:
    ann = cramped.ann
    await_room(ann, True)
    change = "CALL change('CREATE OR REPLACE TABLE kept AS SELECT * FROM range(0, 3, 1, 1)', key => :key)"
    night = """CALL night('{"one": "SELECT 1"}', 'finished')"""
    frame = ann.sql("CALL whoami()").first().results + "/previous"
    version = ann.sql(change, {"key": "saved"}).first().version
    ann.sql(night)
    ann.range(5).write.parquet(frame)
    ballast = cramped.store / "ballast"
    ballast.write_bytes(bytes(SPARE_MIB << 20))
    try:
        await_room(ann, False)
        with pytest.raises(PySparkException, match=REFUSAL):
            ann.range(9).write.mode("overwrite").parquet(frame)
        assert ann.read.parquet(frame).count() == 5
        with pytest.raises(PySparkException, match=REFUSAL):
            ann.sql(change, {"key": "new"})
        assert ann.sql(change, {"key": "saved"}).first()[:2] == (version, True)
        summary = json.loads(ann.sql(night).first()[0])
        assert not summary.get("error")
        assert [query.get("error") for query in summary["queries"]] == [None]
        ann.sql("DELETE FROM kept WHERE id = 1")
        assert ann.table("kept").count() == 2
        ann.sql("TRUNCATE TABLE kept")
        assert ann.table("kept").count() == 0
        ann.sql("DROP TABLE kept")
    finally:
        ballast.unlink()


def test_an_overwrite_that_reaches_the_reserve_keeps_the_previous_result(cramped: CrampedGateway) -> None:
    ann = cramped.ann
    await_room(ann, True)
    frame = ann.sql("CALL whoami()").first().results + "/overwritten"
    ann.range(5).write.parquet(frame)
    with pytest.raises(PySparkException, match=REFUSAL):
        ann.sql(ENDLESS).write.mode("overwrite").csv(frame)
    while shutil.disk_usage(cramped.store).used > 1 << 20:
        time.sleep(0.05)
    assert ann.read.parquet(frame).count() == 5
    await_room(ann, True)
    ann.range(9).write.mode("overwrite").parquet(frame)
    assert ann.read.parquet(frame).count() == 9


def saves(spark: SparkSession, name: str, text: str) -> bool:
    try:
        spark.sql("CALL save(:name, :text)", {"name": name, "text": text})
    except PySparkException as refusal:
        if "DISK_FULL" not in str(refusal):
            raise
        return False
    return True


@known_issue("analyst-takes-all-room", fails_with="no room is left for another analyst")
def test_one_analyst_leaves_room_for_another(cramped: CrampedGateway) -> None:
    # The gateway keeps the session, since PySpark can deadlock if one is left to the garbage collector.
    cramped.bob = cramped.connect(cramped.admin.sql("CALL add_user('bob')").first().token)
    await_room(cramped.bob, True)
    try:
        assert not all(saves(cramped.ann, f"hoard/{n}", "x" * (1 << 19)) for n in range(RESERVE_MIB))
        assert saves(cramped.bob, "small", "text"), "no room is left for another analyst"
    finally:
        shutil.rmtree(cramped.store / "results/ann/hoard")
        await_room(cramped.ann, True)


def test_a_quarantined_change_still_reports_a_key_that_is_saved(cramped: CrampedGateway) -> None:
    admin, folder = cramped.admin, cramped.folder / "quarantine"
    change = "CALL change('CREATE OR REPLACE TABLE most AS SELECT max(hash(id)) AS id FROM source', key => :key)"
    admin.range(1).createOrReplaceTempView("source")
    version = admin.sql(change, {"key": "saved"}).first().version

    # The statement's mark gives its fingerprint, so it runs once more, until it is interrupted.
    admin.range(0, 1 << 60, 1, 1).createOrReplaceTempView("source")
    earlier = set(folder.glob("running/*"))
    with ThreadPoolExecutor() as pool:
        endless = pool.submit(admin.sql, change, {"key": "new"})
        while not (marks := set(folder.glob("running/*")) - earlier):
            assert not endless.done()
            time.sleep(0.05)
        while not endless.done():
            admin.interruptAll()
            time.sleep(0.05)
    admin.range(1).createOrReplaceTempView("source")
    convict(folder, marks.pop())

    assert admin.sql(change, {"key": "saved"}).first()[:2] == (version, True)
    with pytest.raises(PySparkException, match="QUERY_QUARANTINED"):
        admin.sql(change, {"key": "new"})


def test_repeated_deletes_leave_most_of_the_reserve(cramped: CrampedGateway) -> None:
    ann = cramped.ann
    await_room(ann, True)
    ann.sql("CREATE TABLE wide AS SELECT id, unhex(sha2(string(id), 512)) AS bytes FROM range(0, 16000, 1, 1)")
    saved = "CALL change('DELETE FROM wide WHERE id < 0', key => 'deleted')"
    ann.sql(saved)
    ballast = cramped.store / "ballast"
    ballast.write_bytes(bytes((SPARE_MIB + RESERVE_MIB // 10 + 1) << 20))
    try:
        await_room(ann, False)
        with pytest.raises(PySparkException, match=REFUSAL):
            for row in range(20):
                ann.sql("DELETE FROM wide WHERE id = :row", {"row": row})
        assert ann.table("wide").count() == 16000 - row
        assert ann.sql(saved).first().repeated
        cramped.admin.sql("DELETE FROM ann.wide WHERE id = 100")
        ann.sql("TRUNCATE TABLE wide")
        ann.sql("DROP TABLE wide")
    finally:
        ballast.unlink()


def test_a_quarantined_backup_still_reports_a_key_that_is_saved(cramped: CrampedGateway) -> None:
    admin, folder, out = cramped.admin, cramped.folder / "quarantine", cramped.folder / "backup"
    backup = f"CALL backup('{out}', key => :key)"
    admin.sql("CREATE OR REPLACE TABLE copied AS SELECT 1 AS id")
    saved = admin.sql(backup, {"key": "saved"}).first()

    # The statement's mark gives its fingerprint. A pipe in place of the saved key holds a repeat while that is read.
    key = next(file for file in out.iterdir() if file.is_file() and file.read_bytes() == b"saved")
    aside = key.rename(cramped.folder / "aside")
    os.mkfifo(key)
    earlier = set(folder.glob("running/*"))
    with ThreadPoolExecutor() as pool:
        held = pool.submit(admin.sql, backup, {"key": "new"})
        while not (marks := set(folder.glob("running/*")) - earlier):
            assert not held.done()
            time.sleep(0.05)
        while not held.done():
            os.close(os.open(key, os.O_RDWR))
            time.sleep(0.05)
    aside.replace(key)
    convict(folder, marks.pop())

    assert admin.sql(backup, {"key": "saved"}).first() == saved
    with pytest.raises(PySparkException, match="QUERY_QUARANTINED"):
        admin.sql(backup, {"key": "new"})
    shutil.rmtree(out)
    with pytest.raises(PySparkException, match="QUERY_QUARANTINED"):
        admin.sql(backup, {"key": "saved"})
    assert not out.exists()


def convict(folder: Path, mark: Path) -> None:
    (folder / "entries").mkdir(exist_ok=True)
    entry = {"verdict": "CULPRIT", "gateway": "m1", "cause": "stalled", "ageSeconds": 0, "crashes": 3}
    (folder / "entries" / mark.name.split(".")[0]).write_text(json.dumps(entry))
