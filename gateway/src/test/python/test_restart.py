"""What the stock client does by itself when its gateway is killed and starts again."""

import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pyspark.sql import SparkSession

pytestmark = pytest.mark.timeout(600)


class Proxy:
    """Passes connections on to a gateway. Once a request has held `mark`, its connection's replies are lost.

    A request that is sent again is given time to take effect. The client would otherwise race to cancel it.
    """

    def __init__(self, gateway, mark):
        self.gateway, self.mark = gateway, mark.encode()
        self.sightings = 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def connect(self):
        return SparkSession.builder.remote(f"sc://127.0.0.1:{self.listener.getsockname()[1]}").create()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", self.gateway.port))
            except OSError:
                client.close()
                continue
            withheld = threading.Event()
            threading.Thread(target=self.pass_requests, args=(client, server, withheld), daemon=True).start()
            threading.Thread(target=self.pass_replies, args=(server, client, withheld), daemon=True).start()

    def pass_requests(self, client, server, withheld):
        for chunk in chunks(client):
            if self.mark in chunk:
                self.sightings += 1
                if self.sightings == 1:
                    withheld.set()
            server.sendall(chunk)
            if self.mark in chunk and self.sightings > 1:
                time.sleep(30)

    def pass_replies(self, server, client, withheld):
        for chunk in chunks(server):
            if not withheld.is_set():
                client.sendall(chunk)
        client.shutdown(socket.SHUT_RDWR)


def chunks(connection):
    try:
        yield from iter(lambda: connection.recv(1 << 16), b"")
    except OSError:
        return


def append(gateway, table):
    (gateway.folder / "row.csv").write_text("x\n1\n")
    return f"CALL load(map('{table}', array('{gateway.folder}/row.csv')), append => true)"


def rows_by_table(session):
    versions = session.sql("CALL versions()").collect()
    return versions[-1].tables if versions else {}


def test_every_load_that_is_asked_for_is_applied(open_gateway):
    spark = open_gateway.connect()
    load = append(open_gateway, "deliberate")
    spark.sql(load)
    spark.sql(load)
    spark.sql(f"BEGIN {load}; {load}; END")
    assert rows_by_table(spark)["deliberate"] == 4


def test_a_script_that_fails_after_a_load_says_that_it_has_saved(open_gateway):
    spark = open_gateway.connect()
    with pytest.raises(Exception, match=r"^\[OUTCOME_UNKNOWN\] The request has saved version \d+.*FILE_NOT_FOUND"):
        spark.sql(f"BEGIN {append(open_gateway, 'halfway')}; CALL load(map('halfway', array('/nowhere.csv'))); END")
    assert rows_by_table(spark)["halfway"] == 1


@pytest.mark.parametrize(("name", "rows"), [("plain", "1 AS n"), ("shuffled", "DISTINCT id % 3 AS n FROM range(9)")])
def test_an_interrupt_after_the_commit_of_files_is_no_plain_cancellation(open_gateway, name, rows):
    """The endless query stands for the tidying that follows a commit."""
    spark, files = open_gateway.connect(), open_gateway.folder / f"interrupted_{name}"
    endless = f"CALL run('SELECT max(xxhash64(id)) FROM range(0, 1000000000000000, 1, 1)', id => '{name}')"
    with ThreadPoolExecutor() as threads:
        script = f"BEGIN INSERT OVERWRITE DIRECTORY '{files}' USING parquet SELECT {rows}; {endless}; END"
        reply = threads.submit(spark.sql, script)
        while spark.sql(f"CALL status('{name}', 100)").first().state != "running":
            assert not reply.done(), reply.exception()
        while not reply.done():
            spark.interruptAll()
    assert str(reply.exception()).startswith("[OUTCOME_UNKNOWN]") and (files / "_SUCCESS").exists()


def test_a_client_that_resends_blindly_must_give_a_key(open_gateway):
    spark = open_gateway.connect()
    spark.client.disable_reattachable_execute()
    load = append(open_gateway, "resent")
    for keyless in (load, "CREATE TABLE resent AS SELECT 1 AS x"):
        with pytest.raises(Exception, match="BAD_OPTION.*reattachable"):
            spark.sql(keyless)
    for _ in range(2):
        spark.sql(load.removesuffix(")") + ", key => 'resent')")
    assert rows_by_table(spark)["resent"] == 1


def test_a_crash_after_the_effect_and_before_the_reply(open_gateway):
    """One restart serves all the cases. Each is the first request of its session, the one that Spark would run again."""
    gateway = open_gateway
    observer, pinned = gateway.connect(), gateway.connect()
    observer.sql(append(gateway, "source"))
    pinned.sql("CALL pin()")
    observer.sql(append(gateway, "source"))
    assert pinned.table("source").count() == 1

    twice = append(gateway, "loaded_twice")
    files, result = gateway.folder / "appended_files", gateway.folder / "published_result"
    requests = {
        "loaded_once": lambda spark: spark.sql(append(gateway, "loaded_once")).first().version,
        "loaded_twice": lambda spark: spark.sql(f"BEGIN {twice}; {twice}; END"),
        "published_result": lambda spark: spark.sql(f"CALL run('TABLE source', out => '{result}')").first(),
        "appended_files": lambda spark: spark.table("source").write.mode("append").parquet(str(files)),
    }
    threads = ThreadPoolExecutor(len(requests))
    replies = {mark: threads.submit(request, Proxy(gateway, mark).connect()) for mark, request in requests.items()}

    def applied():
        rows = rows_by_table(observer)
        return rows.get("loaded_once"), rows.get("loaded_twice"), result.exists(), (files / "_SUCCESS").exists()

    while applied() != (1, 2, True, True):
        time.sleep(0.1)
    assert not any(reply.done() for reply in replies.values())
    gateway.kill()
    gateway.start()

    errors = [str(reply.exception()) for reply in replies.values()]
    observer = gateway.connect()
    while observer.sql("CALL queries()").collect():
        time.sleep(0.1)
    assert applied() == (1, 2, True, True)
    assert observer.read.parquet(str(files)).count() == 2
    assert all("[OUTCOME_UNKNOWN]" in error for error in errors), errors

    key = re.search(r"key => '([\w-]+)'", errors[0])[1]
    assert observer.sql(append(gateway, "loaded_once").removesuffix(")") + f", key => '{key}')").first().repeated
    assert applied() == (1, 2, True, True)

    # The pin died with the gateway, so the session must not go on as if it had never had one.
    with pytest.raises(Exception, match="SESSION_CHANGED|NO_ACTIVE_SESSION"):
        pinned.table("source").count()
