"""Acknowledged loads outlive any one machine. Each class has a cluster of its own, so they can run side by side."""

import contextlib
import getpass
import hmac
import http.client
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import eavesdropper
import hdfs_stranger
from local_cluster import LAUNCHER, TRIANGLES, LocalCluster, triangles
from pyspark.errors import PySparkException


class OnACluster(unittest.TestCase):
    SIZE = ("--machines=4", "--cores=2")
    SETTINGS = ()

    @classmethod
    def setUpClass(cls):
        cls.cluster = LocalCluster(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hypercube-")))
        cls.addClassCleanup(cls.cluster.run, "down")
        cls.cluster.up(*cls.SIZE, "--memory=512m", "--set=gateway.memory=1g", *cls.SETTINGS)
        with cls.cluster.session() as spark:
            cls.cluster.append(spark)

    def load_and_read(self, avoiding=None):
        with self.cluster.session(avoiding) as spark:
            self.cluster.append(spark)
            self.cluster.read_every_version(spark)

    def read(self):
        with self.cluster.session() as spark:
            self.cluster.read_every_version(spark)


class EmptyDisks(OnACluster):
    def test_hadoops_shell_finds_the_leader_and_tells_how_it_ended(self):
        shell = [LAUNCHER, "cluster", "fs", "--home", self.cluster.folder / "home", "--"]
        self.assertIn(b"/hypercube\n", subprocess.check_output([*shell, "-ls", "/"], timeout=900))
        self.assertEqual(1, subprocess.run([*shell, "-ls", "/nothing"], timeout=900).returncode)
        self.assertEqual(2, subprocess.run([*shell, "-nonsense"], timeout=900).returncode)

    def test_a_client_picks_a_version_and_reads_the_estimate_and_the_report(self):
        spark = self.enterContext(self.cluster.session())
        self.cluster.append(spark)
        spark.sql("SET spark.hypercube.version=1")
        estimate = json.loads(spark.sql("CALL explain(:sql)", {"sql": TRIANGLES}).first().estimate)
        self.assertEqual(triangles(self.cluster.versions[1]), spark.sql(TRIANGLES).first()[0])
        report = json.loads(spark.sql("CALL report()").first().report)
        self.assertEqual((1, 1, 1), (estimate["version"], report["version"], report["shuffle_rounds"]))
        self.assertLessEqual(report["shuffled_rows"], 1.5 * estimate["estimated_rows"])
        self.assertEqual(4, len(self.cluster.processes(role="executor")))

    def test_unfinished_requests_do_not_silence_a_supervisor(self):
        for node in self.cluster.processes(role="node"):
            for _ in range(100):
                self.enterContext(socket.create_connection((node["address"], 7070))).sendall(b"GET /report HT")
        self.assertEqual([], [problem for problem in self.cluster.run("status")["problems"] if "supervisor" in problem])

    def test_each_machine_in_turn_is_killed_and_wiped(self):
        for machine in ("m1", "m2", "m3", "m4"):
            self.cluster.kill(machine)
            self.cluster.replace_disk(machine)
            self.load_and_read()
            self.cluster.up()
        self.read()

    def test_a_drained_machine_holds_no_copy_that_is_needed(self):
        def tables_on(machine):
            found = set()
            for block in self.cluster.disk(machine).glob("datanode/**/finalized/**/blk_*[0-9]"):
                with contextlib.suppress(FileNotFoundError):
                    if block.read_bytes().startswith(b"PAR1"):
                        found.add(block.name)
            return found

        def lacking():
            return tables_on("m4") - (tables_on("m1") & tables_on("m2") & tables_on("m3"))

        file = self.cluster.folder / "home" / "cluster.conf"
        self.addCleanup(file.write_text, file.read_text())
        with self.cluster.session() as spark:
            while not lacking():
                self.cluster.append(spark)
            file.write_text(file.read_text() + "\ndraining = m4\n")
            self.assertTrue(self.cluster.run("status", "--wait")["whole"])
            self.assertEqual(set(), lacking())
            self.cluster.read_every_version(spark)

    def test_worker_joins_and_leaves_and_no_coordinator_restarts(self):
        def coordinators():
            roles = ("node", "namenode", "master", "gateway", "zookeeper", "journal")
            return {one["pid"] for one in self.cluster.processes() if one["role"] in roles and one["machine"] < "m4"}

        before, file = coordinators(), self.cluster.folder / "home" / "cluster.conf"
        with self.cluster.session() as spark:
            self.cluster.append(spark)
            with_four = file.read_text()
            self.cluster.up("--machines", "5")
            self.cluster.wait_until(lambda: self.cluster.processes(role="executor", machine="m5"))
            self.cluster.append(spark)

            self.cluster.run("stop", "m5")
            copies = ("in doubt", "lack a copy")
            self.cluster.wait_until(lambda: not any(one in str(self.cluster.run("status")["problems"]) for one in copies))
            file.write_text(with_four)
            self.assertTrue(self.cluster.run("status", "--wait")["whole"])
            self.cluster.read_every_version(spark)
        self.assertEqual(before, coordinators())


class LeavingTheStorage(OnACluster):
    SIZE = ("--machines=6", "--cores=1")
    SETTINGS = ("--set=storage=m[1-3]", "--set=workers=m[4-6]")

    def test_machines_that_the_file_no_longer_names_serve_their_blocks_until_they_are_drained(self):
        def datanodes():
            return sorted(one["machine"] for one in self.cluster.processes(role="datanode"))

        def is_marked(machine):
            return (self.cluster.disk(machine) / "datanode" / "drained").exists()

        self.cluster.run("down")
        self.cluster.up("--set=storage=m[4-6]")
        self.load_and_read()
        self.cluster.wait_until(lambda: all(map(is_marked, ("m1", "m2", "m3"))))
        self.cluster.run("down")
        self.cluster.up()
        self.assertEqual(["m4", "m5", "m6"], datanodes())
        self.read()


class OldDisksAndSilence(OnACluster):
    def test_a_frozen_leader_is_replaced_and_rejoins(self):
        machine = self.cluster.processes(role="namenode", leader=True)[0]["machine"]
        frozen = self.cluster.processes(machine=machine)
        self.cluster.send(signal.SIGSTOP, frozen)
        self.load_and_read(avoiding=machine)
        self.cluster.send(signal.SIGCONT, frozen)
        self.cluster.up()

    def test_an_old_disk_and_a_lagging_one_do_not_outvote_the_truth(self):
        """Only m1 and m2 journal the last load. Then everything dies, m2 forgets it, and m1 is the last to return."""
        self.cluster.kill("m2")
        old = self.cluster.copy_disk("m2")
        self.cluster.up()
        self.cluster.kill("m3")
        with self.cluster.session() as spark:
            self.cluster.append(spark)
        self.cluster.send(signal.SIGKILL, self.cluster.processes())
        self.cluster.wait_until(lambda: not self.cluster.processes())
        self.cluster.replace_disk("m2", by=old)

        for machine in ("m2", "m3", "m4"):
            self.cluster.run("start", machine)
        self.cluster.wait_until(lambda: "missing coordinators" in str(self.cluster.run("status")["problems"]))
        # ZooKeeper elects a leader once it has given m1 up. The journals must go on waiting.
        self.cluster.wait_until(lambda: self.cluster.processes(role="zookeeper", leader=True))
        self.assertEqual([], self.cluster.processes(role="journal"))
        self.cluster.up()
        self.read()

    def test_only_the_operator_gives_up_a_coordinator(self) -> None:
        self.assertEqual("BAD_OPTION", self.cluster.run("accept-loss", check=False)["error"]["code"])
        self.cluster.run("down")
        self.cluster.replace_disk("m1")
        for machine in ("m2", "m3", "m4"):
            self.cluster.run("start", machine)
        self.cluster.wait_until(lambda: str(self.cluster.run("status")["problems"]).count("accept-loss") == 2)
        self.assertEqual(["m1"], self.cluster.run("accept-loss")["lost"])
        self.read()
        self.cluster.up()


class GivenUpCoordinator(OnACluster):
    def test_it_returns_with_its_disk_and_takes_no_later_load_back(self) -> None:
        """m1 has a load that the others gave up, and has seen more leaders, so its log looks the most advanced."""
        self.cluster.run("down")
        old = {machine: self.cluster.copy_disk(machine) for machine in ("m2", "m3")}
        self.cluster.up()
        with self.cluster.session() as spark:
            del self.cluster.versions[self.cluster.append(spark)]
        leader = self.cluster.processes(role="namenode", leader=True)
        self.cluster.send(signal.SIGKILL, leader)
        self.cluster.wait_until(
            lambda: any(one["pid"] != leader[0]["pid"] for one in self.cluster.processes(role="namenode", leader=True))
        )
        self.cluster.run("down")

        for machine, disk in old.items():
            self.cluster.replace_disk(machine, by=disk)
        for machine in ("m2", "m3", "m4"):
            self.cluster.run("start", machine)
        self.cluster.wait_until(lambda: str(self.cluster.run("status")["problems"]).count("accept-loss") == 2)
        self.assertEqual(["m1"], self.cluster.run("accept-loss")["lost"])
        self.load_and_read()
        self.cluster.run("down")

        self.cluster.up()
        self.read()
        self.assertEqual(1, len(list(self.cluster.disk("m1").glob("journal.given-up-*"))))


class FullRestarts(OnACluster):
    def test_files_that_a_power_loss_has_torn_are_replaced(self):
        """These are the files that ZooKeeper and HDFS leave unsynced."""
        self.cluster.run("down")
        machines = self.cluster.disk("m1").parent
        torn = [*machines.glob("*/zookeeper/*/snapshot.*"), *machines.glob("m1/namenode/*/fsimage_*[0-9]")]
        self.assertGreaterEqual(len(torn), 4)
        for file in torn:
            file.write_bytes(b"")
        self.cluster.up()
        self.read()

    def test_journals_start_although_only_the_one_that_waits_can_serve_a_segment(self):
        """m1 missed the segment's end, and m2 has an open copy beside a torn one. Ties are broken by name, so these start."""
        folders = [self.cluster.disk(machine) / "journal/hypercube/current" for machine in ("m1", "m2", "m3")]
        first = f"edits_{1:019}-*"
        self.cluster.wait_until(lambda: all(any(folder.glob(first)) for folder in folders))
        self.cluster.run("down")
        missed, torn, intact = (next(folder.glob(first)) for folder in folders)
        edits = intact.read_bytes()
        for folder in folders[:2]:
            (folder / f"edits_inprogress_{1:019}").write_bytes(edits[:25])  # The header, and the first edit.
        missed.unlink()
        torn.write_bytes(edits[:100])

        self.cluster.up()
        self.read()
        for folder in folders:
            self.assertEqual([intact.name], [file.name for file in folder.glob(f"edits_*{1:019}*") if not file.suffix])
            self.assertEqual(edits.rstrip(b"\xff"), (folder / intact.name).read_bytes().rstrip(b"\xff"))

    def test_moved_namenodes_lead_and_mend_a_damaged_copy_among_three_datanodes(self):
        """ZooKeeper remembers the last leader's old port. No DataNode is free to take a new copy of the block."""
        self.cluster.run("down")

        def copies(name):
            return [*self.cluster.disk("m1").parent.glob(f"m[1-3]/datanode/**/finalized/**/{name}")]

        tables = [block for block in copies("blk_*[0-9]") if block.read_bytes().startswith(b"PAR1")]
        damaged = max(tables, key=lambda block: len(copies(block.name)))
        intact = damaged.read_bytes()
        damaged.write_bytes(intact[:512])

        self.cluster.up("--set=port.namenode=8021", "--set=storage=m[1-3]")
        self.assertEqual([intact] * 3, [block.read_bytes() for block in copies(damaged.name)])
        self.read()

    def test_only_the_operator_formats_and_only_empty_disks(self):
        file = self.cluster.folder / "home" / "cluster.conf"
        self.assertEqual("BAD_OPTION", self.cluster.run("format", "--config", file, check=False)["error"]["code"])

        running = [(process, started_at(process["pid"])) for process in self.cluster.processes()]
        self.cluster.run("down")
        self.assertEqual([], [process for process, start in running if alive(process["pid"], start)])

        for machine in ("m1", "m2", "m3", "m4"):
            self.cluster.replace_disk(machine)
            self.cluster.run("start", machine)
        time.sleep(25)  # Longer than a majority waits for the absent.
        self.assertEqual({"node"}, {process["role"] for process in self.cluster.processes()})

        self.assertTrue(self.cluster.run("format", "--config", file)["whole"])
        with self.cluster.session() as spark:
            self.assertEqual([], spark.sql("CALL versions()").collect())


class CrashingQueries(OnACluster):
    # The optimiser works this out, on the gateway, and cannot know its size beforehand.
    HUNGRY = "SELECT reflect('java.nio.ByteBuffer', 'allocate', n) FROM VALUES (2000000000) AS t(n)"

    def held(self, number):
        """A query that waits until the pipe has a writer."""
        waiting = f"reflect('scala.io.Source', 'fromFile', '{self.cluster.folder}/pipe', 'UTF-8')"
        return f"SELECT id + {number} AS answer FROM range(1, 2, 1, 1) WHERE {waiting} <> ''"

    def send(self, sql, gateway):
        """The stock client's answer, or its error as text. It retries by itself while the gateway is away."""
        spark = self.cluster.connect(gateway)
        try:
            return spark.sql(sql).collect()[0][0]
        except PySparkException as error:
            return str(error)

    def test_a_query_that_exhausts_a_gateway_is_tried_once_and_only_beside_a_ready_standby(self):
        other, home = sorted(self.cluster.processes(role="gateway"), key=lambda gateway: gateway["leader"])
        other_start = started_at(other["pid"])
        threads = ThreadPoolExecutor()
        os.mkfifo(self.cluster.folder / "pipe")
        stock = threads.submit(self.send, self.held(1), home)
        self.cluster.wait_until(lambda: self.cluster.running_queries(home) == 1)
        ours = threads.submit(self.cluster.query, self.held(2), home, other)
        self.cluster.wait_until(lambda: self.cluster.running_queries(home) == 2)
        culprit = threads.submit(self.send, self.HUNGRY, home)
        self.cluster.wait_until(lambda: not alive(home["pid"]))
        self.addCleanup(os.close, os.open(self.cluster.folder / "pipe", os.O_RDWR))

        self.assertEqual(7, self.send("SELECT count(*) FROM range(7)", other))
        self.assertEqual([[3]], ours.result()["rows"])

        # A stock client gives up when it finds that its session is gone, and its user sends the query again.
        stock.result(), culprit.result()
        self.assertEqual(2, self.send(self.held(1), home))
        self.assertEqual(2, self.send(self.held(1), other))
        self.assertTrue(alive(other["pid"], other_start))
        (restarted,) = (one for one in self.cluster.processes(role="gateway") if one["machine"] == home["machine"])
        self.send(self.HUNGRY, home)
        self.cluster.wait_until(lambda: not alive(other["pid"], other_start))
        for gateway in (home, other):
            self.assertRegex(self.send(self.HUNGRY, gateway), r"\[QUERY_QUARANTINED].*ran out of memory")
        self.assertTrue(alive(restarted["pid"]))


class Strangers(unittest.TestCase):
    """A secure cluster. The strangers are on its own computer, so no address gives them away."""

    @classmethod
    def setUpClass(cls):
        cls.cluster = LocalCluster(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hypercube-")))
        cls.home = cls.cluster.folder / "home"
        cls.home.mkdir()
        cls.network = f"127.{random.randint(32, 231)}.{random.randint(1, 250)}."
        keys = cls.home / "keys.conf"
        keys.write_text(f"machines = m[1-3]\naddresses = {cls.network}[1-3]\n")
        subprocess.run([LAUNCHER, "cluster", "keys", "--config", keys], check=True, stdout=subprocess.DEVNULL)
        cls.addClassCleanup(cls.cluster.run, "down")
        settings = ("secure=true", f"addresses={cls.network}[1-3]", "gateway.memory=1g")
        cls.cluster.up("--machines=3", "--cores=2", "--memory=512m", *(f"--set={setting}" for setting in settings))
        cls.numbers = cls.cluster.folder / "numbers.csv"
        cls.numbers.write_text("n\n" + "".join(f"{n}\n" for n in range(100)))
        cls.as_admin("load", f"numbers={cls.numbers}")

    @classmethod
    def as_admin(cls, *words):
        url = f"sc://{cls.network}3:15002,{cls.network}1:15002/;ca={cls.home}/secrets/gateway.crt"
        token = {"HYPERCUBE_TOKEN": (cls.home / "secrets/operator.token").read_text().strip()}
        command = [LAUNCHER, *words, "--connect", url, "--json"]
        done = subprocess.run(command, stdout=subprocess.PIPE, env=os.environ | token, timeout=900)
        assert done.returncode == 0, done.stdout
        return json.loads(done.stdout)

    def test_no_web_page_of_hdfs_is_open(self):
        for port in (9870, 8480, 9864):
            for path in ("/webhdfs/v1/?op=LISTSTATUS", "/jmx", "/conf", "/logs/", "/imagetransfer", "/getJournal"):
                for certificate in (None, self.home / "secrets/cluster.crt"):
                    refusals = (ssl.SSLError, ConnectionResetError, BrokenPipeError, http.client.BadStatusLine)
                    with self.subTest(port=port, path=path, tls=bool(certificate)), self.assertRaises(refusals) as refusal:
                        hdfs_stranger.web_status((self.network + "1", port), path, certificate)
                    self.assertNotIsInstance(refusal.exception, ssl.SSLCertVerificationError)

    def test_no_daemon_of_hdfs_takes_a_strangers_call(self):
        for port, protocol in hdfs_stranger.PROTOCOLS:
            with self.subTest(protocol):
                reply = hdfs_stranger.call((self.network + "1", port), protocol, getpass.getuser())
                self.assertIn(b"SIMPLE authentication is not enabled", reply)

    def test_the_operators_settings_let_hadoops_own_tools_in(self):
        build = subprocess.run([LAUNCHER, "--print-build"], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()
        shell = ["java", "-cp", f"{build}/lib/*:{self.home}/secrets/hadoop", "org.apache.hadoop.fs.FsShell"]
        subprocess.run([*shell, "-put", self.numbers, "/numbers.csv"], check=True, timeout=900)
        self.assertEqual(self.numbers.read_bytes(), subprocess.check_output([*shell, "-cat", "/numbers.csv"], timeout=900))

    def test_hadoops_shell_has_the_clusters_keys(self):
        shell = [LAUNCHER, "cluster", "fs", "--config", self.home / "cluster.conf", "--"]
        subprocess.run([*shell, "-put", self.numbers, "/copy.csv"], check=True, timeout=900)
        self.assertEqual(self.numbers.read_bytes(), subprocess.check_output([*shell, "-cat", "/copy.csv"], timeout=900))

    @unittest.skipUnless(os.geteuid() == 0, "only root can record packets")
    def test_an_eavesdropper_gets_no_row_and_nothing_that_opens_a_port(self):
        names = [random.Random(n).randbytes(12).hex() for n in range(60)]
        file = self.cluster.folder / "payments.csv"
        file.write_text("src,dst\n" + "".join(f"{names[n]},{names[(n + 20) % 60]}\n" for n in range(60)))
        rings = TRIANGLES.replace("count(*)", "x.src").replace("edges", "overheard_payments")
        with eavesdropper.recording(self.network) as streams:
            self.cluster.kill("m2")
            ports = (7070, 2181, 7077, 8019, 8020, 8480, 8485, 9864, 9866, 9867, 9870)
            with eavesdropper.impersonating(self.network + "2", ports) as heard:
                self.as_admin("load", f"overheard_payments={file}")
                self.cluster.wait_until(lambda: heard[7070] and heard[8020] and heard[8485])
            self.cluster.up()
            self.assertCountEqual([[name] for name in names], self.as_admin("query", rings)["rows"])

        callers = {target[1] for (_, target), words in streams.items() if words}
        self.assertLessEqual({2181, 7070, 7077, 7220, 8020, 8480, 8485, 9864, 9866, 9870, 15002}, callers)
        everything = b"".join([*streams.values(), *(words for said in heard.values() for words in said)])
        secret, token = ((self.home / "secrets" / name).read_text().strip() for name in ("cluster.secret", "operator.token"))
        purposes = ("hdfs", "hdfs-web", "hdfs-rpc", "tls", "web", "spark")
        passwords = [hmac.digest(secret.encode(), purpose.encode(), "sha256").hex() for purpose in purposes]
        texts = (secret, token, *passwords, *names, "overheard_payments", "/hypercube/data", "parquet-mr", "Authorization")
        self.assertEqual([], [text for text in texts if text.encode() in everything])

        rpc, tls = b"hrpc", b"\x16\x03\x03"
        for port, start, refusal in ((8020, rpc, b"DIGEST-MD5: "), (8485, rpc, b"DIGEST-MD5: "), (9866, tls, tls)):
            whole = [(to, words) for (_, to), words in streams.items() if to[1] == port and words.startswith(start)]
            self.assertIn(refusal, eavesdropper.replay(*max(whole, key=lambda one: len(one[1]))))

    def test_no_block_is_read_without_the_key(self):
        meta = next(self.cluster.disk("m1").glob("datanode/current/BP-*/current/finalized/**/blk_*.meta"))
        self.assertEqual(hdfs_stranger.TLS_ALERT, hdfs_stranger.read_block((self.network + "1", 9866), meta))

    def test_no_other_user_of_a_machine_reads_its_journal_or_its_logs(self):
        for machine in ("m1", "m2", "m3"):
            self.assertEqual(0, self.cluster.disk(machine).stat().st_mode & 0o077, machine)

    def test_the_secret_is_all_that_a_new_machine_or_a_replacement_needs(self):
        """m4 gets only a DataNode, because a worker would wait until the masters' machines had been restarted."""
        self.cluster.kill("m2")
        self.cluster.replace_disk("m2")
        file = self.home / "cluster.conf"
        file.write_text(file.read_text().replace("[1-3]", "[1-4]") + "workers = m[1-3]\nstorage = m[1-4]\n")
        self.cluster.up()
        self.as_admin("load", "--append", f"numbers={self.numbers}")
        self.assertEqual([[200]], self.as_admin("query", "SELECT count(n) FROM numbers")["rows"])


class OthersGoOn(OnACluster):
    """One greedy query, or one gateway that is alone, must not stop everybody else."""

    SETTINGS = ("--set=spark.task.reaper.killTimeout=5s",)
    PATIENCE_SECONDS = 20

    def executors(self):
        return [executor["pid"] for executor in self.cluster.processes(role="executor")]

    def busiest_task_seconds(self):
        return max(map(task_seconds, self.executors()), default=0)

    def comes_true(self, condition):
        deadline = time.monotonic() + self.PATIENCE_SECONDS
        self.cluster.wait_until(lambda: condition() or time.monotonic() > deadline)
        return condition()

    def test_a_cancelled_task_that_never_looks_up_loses_its_core(self):
        with self.cluster.session() as spark, ThreadPoolExecutor() as threads:
            endless = spark.sql("SELECT concat(repeat('a', 70), id) RLIKE '(.*a){30}!' FROM range(0, 1, 1, 1)")
            threads.submit(endless.collect)
            try:
                self.cluster.wait_until(lambda: self.busiest_task_seconds() > 0)
                begun = self.busiest_task_seconds()
                self.cluster.wait_until(lambda: self.busiest_task_seconds() > begun + 5)
                busy = max(self.executors(), key=task_seconds)
            finally:
                spark.interruptAll()
        is_freed = self.comes_true(lambda: task_seconds(busy) == 0)
        survived = alive(busy)
        self.cluster.send(signal.SIGKILL, [{"pid": busy, "role": "executor"}])
        self.assertTrue(is_freed, "The task still has its core")
        self.assertTrue(survived, "The other tasks lost their executor")

    def test_a_query_that_wants_too_much_memory_fails_alone(self):
        with self.cluster.session() as spark, ThreadPoolExecutor() as threads:
            self.cluster.wait_until(lambda: spark.sql(TRIANGLES).first() and len(self.executors()) == 4)
            executors = self.executors()
            greedy = threads.submit(spark.sql("SELECT hash(array_repeat(id, 1000000000)) FROM range(0, 1, 1, 1)").collect)
            self.cluster.wait_until(lambda: greedy.done() or not all(map(alive, executors)))
            spark.interruptAll()
        self.assertTrue(all(map(alive, executors)), "An executor died")
        self.assertIn("[OUT_OF_MEMORY]", str(greedy.exception()))

    def deaths_by(self, sql, failure):
        """How many executors the query kills before it fails."""
        with self.cluster.session() as spark:
            self.cluster.wait_until(lambda: spark.sql(TRIANGLES).first() and len(self.executors()) == 4)
            executors = self.executors()
            self.assertRaisesRegex(PySparkException, failure, spark.sql(sql).collect)
            self.assertEqual(7, spark.sql("SELECT count(*) FROM range(7)").first()[0])
            return sum(not alive(executor) for executor in executors)

    def test_an_executor_survives_an_error_that_strikes_only_one_task(self):
        one_row = "FROM range(0, 1, 1, 1)"
        unforeseen = f"SELECT reflect('java.nio.ByteBuffer', 'allocate', 2000000000 + int(id)) {one_row}"
        self.assertEqual(0, self.deaths_by(unforeseen, r"\[OUT_OF_MEMORY]"))
        self.assertEqual(0, self.deaths_by(f"SELECT repeat('ab', 100000 + int(id)) RLIKE '^(a|b)*$' {one_row}", "StackOverflow"))

    def test_one_task_that_fills_the_heap_bit_by_bit_fails_alone(self):
        sql = "SELECT size(collect_list(repeat(string(id), 1000))) FROM range(0, 1000000000, 1, 1)"
        self.assertEqual(0, self.deaths_by(sql, "OUT_OF_MEMORY|WORKERS_LOST|ExecutorLostFailure"), "An executor died")

    def test_the_gateway_that_hears_no_other_machine_is_not_ready(self):
        self.read()
        gateway = self.cluster.processes(role="gateway")[-1]
        others = [process for process in self.cluster.processes() if process["machine"] != gateway["machine"]]
        self.assertTrue(is_ready(gateway))
        self.cluster.send(signal.SIGSTOP, others)
        self.addCleanup(self.cluster.send, signal.SIGCONT, others)
        self.assertTrue(self.comes_true(lambda: not is_ready(gateway)), "It says that it is ready")


def is_ready(gateway):
    with contextlib.closing(http.client.HTTPConnection(gateway["address"], 15003, timeout=60)) as connection:
        connection.request("GET", "/ready")
        return connection.getresponse().status == 200


def task_seconds(executor):
    """The most processor time that one of its threads for tasks has had, among those that are at work now.

    The JVM pauses a working thread now and then, so it looks several times before it says that there is none.
    """
    for _ in range(20):
        if seconds := running_task_seconds(executor):
            return seconds
        time.sleep(0.025)
    return 0


def running_task_seconds(executor):
    seconds = [0]
    for stat in Path(f"/proc/{executor}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
            fields = rest.split()
            if name.startswith("Executor task") and fields[0] == "R":
                seconds.append(int(fields[11]) / os.sysconf("SC_CLK_TCK"))
    return max(seconds)


def started_at(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    except OSError:
        return None


def alive(pid, start=None):
    """A busy machine soon gives a dead process's number to another process or thread, which has started later."""
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes()) and start in (None, started_at(pid))
    except OSError:
        return False


if __name__ == "__main__":
    passed = unittest.main(warnings="ignore", exit=False).result.wasSuccessful()
    sys.stdout.flush()
    os._exit(0 if passed else 1)  # The client's threads go on retrying the stopped gateways, and Python would wait.
