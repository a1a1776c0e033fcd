"""What a cluster keeps beside its blocks: the loads from before it was made, and its NameNodes' images."""

import contextlib
import json
import subprocess
import tempfile
import unittest

from local_cluster import LAUNCHER, LocalCluster


class AHomeWithLoads(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = LocalCluster(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="hypercube-")))
        cls.home = cls.cluster.folder / "home"
        cls.append("days", 1)
        cls.shell("CALL run('SELECT day FROM days', out => 'kept'); CALL pin(1, 'audit', 1);")
        cls.addClassCleanup(cls.cluster.run, "down")
        settings = ("--set=gateway.memory=1g", "--set=dfs.ha.log-roll.period=3s")

        # The first copy fails for want of a manifest, and leaves the nodes running.
        manifest = (cls.home / "store/versions/1").rename(cls.cluster.folder / "manifest")
        cls.first_up = cls.cluster.run("up", "--machines=3", "--cores=2", "--memory=512m", *settings, check=False)
        cls.status_before_the_copy = cls.cluster.run("status")
        manifest.rename(cls.home / "store.moving/versions/1")
        cls.cluster.up()

    @classmethod
    def shell(cls, statements: str) -> str:
        command = [LAUNCHER, "shell", "--home", cls.home]
        return subprocess.check_output(command, input=f".mode csv\n{statements}\n", text=True, timeout=900)

    @classmethod
    def command(cls, *words):
        command = [LAUNCHER, *words, "--home", cls.home, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=900).stdout)

    @classmethod
    def append(cls, table, day):
        file = cls.cluster.folder / f"{table}-{day}.csv"
        file.write_text(f"day,name\n{day},x\n")
        return cls.command("load", "--append", "--key", file.stem, f"{table}={file}")

    def test_a_new_cluster_takes_over_the_embedded_store(self):
        self.assertEqual(1, self.append("days", 1)["version"])
        self.append("days", 2)
        self.assertEqual([[1], [2]], self.command("query", "SELECT day FROM days ORDER BY day")["rows"])
        self.assertTrue((self.home / "store").is_file(), "An open shell could begin another store")

        (self.home / "store.embedded").rename(self.home / "store.moving")
        self.addCleanup((self.home / "store.moving").rename, self.home / "store.embedded")
        self.assertIn("have yet to be copied", str(self.append("days", 3)))

    def test_and_its_pins_and_results(self) -> None:
        self.append("others", 1)
        results = self.shell("CALL expire(keep => 1); CALL whoami();").strip().split(",")[-1]
        both = f"SELECT day FROM days UNION ALL SELECT day FROM parquet.`{results}/kept`"
        self.assertEqual([[1], [1]], self.command("query", both, "--version=1").get("rows"))

    def test_no_gateway_starts_before_the_copy_is_whole(self) -> None:
        self.assertIn("versions/1 is lost", str(self.first_up))
        status = self.status_before_the_copy
        self.assertNotIn("gateway", {process["role"] for process in status["processes"]})
        self.assertIn("has yet to copy the embedded store", str(status["problems"]))

    def test_a_namenode_that_has_given_up_its_folder_takes_it_back(self):
        """A folder is in the way of the file that it writes at each roll of its log, which fails as on a full disk."""
        [leader] = self.cluster.processes(role="namenode", leader=True)
        disk = self.cluster.disk(leader["machine"])
        in_the_way = disk / "namenode/current/seen_txid.tmp"

        def block():
            with contextlib.suppress(FileExistsError):
                in_the_way.mkdir()
            return in_the_way.is_dir()

        self.cluster.wait_until(block)
        log = disk / "logs/namenode.log"
        self.cluster.wait_until(lambda: "Error reported on storage directory" in log.read_text())
        with contextlib.suppress(FileNotFoundError):
            in_the_way.rmdir()
        self.cluster.wait_until(lambda: not self.cluster.processes(pid=leader["pid"]))
        self.cluster.up()
        self.assertEqual([[1]], self.command("query", "SELECT min(day) FROM days")["rows"])
