"""Outer joins, nested blocks and wide rows, alone and in nights. Beside them, `explain` is asked and backups are taken."""

import os
import shutil

import layered
import nemesis
import workload
from clients.traffic import Traffic
from history import HANG_SECONDS
from lab import credentials
from lab.system import run

KINDS = (*layered.KINDS, "kill_executor_twice", "isolate_busy_gateway", "cut_off_clients")
NAMENODE_PORT = 8020
# In the order that docs/reference/store-format.md gives.
BACKED_UP = ("versions", "expired", "data")


class AwkwardTraffic(Traffic):
    def load_first(self):
        super().load_first()
        self._load(self.command_line, self.batches.bulky(next(self._numbers)))

    def _habits(self):
        return [self._feed, self._ask, self._ask, self._explain, self._run_night]

    def _ask(self, dice):
        self._query(dice.choice((self.connect, self.connect, self.command_line)), dice, workload.AWKWARD)
        self._stop.wait(0.5)

    def _explain(self, dice):
        name = dice.choice(sorted(workload.QUERIES | workload.COMPOUND | workload.AWKWARD))
        version, workers = self._earlier(dice.random())[1], dice.choice((3, 16, 64))
        explanation = self.command_line.explain(name, version, workers)
        query = self.command_line.query(name, version, workers, reduce="false")
        if explanation.complete:
            self.recorder.amend(query, explained=explanation.reply["report"]["estimated_rows"])

    def _run_night(self, dice):
        name = f"night-{dice.getrandbits(32):08x}"
        self._night(name, sorted(workload.AWKWARD), cellMemory=self._memory(name), eager=dice.choice((None, "true")))
        self._stop.wait(5)


class BackingUpNemesis(nemesis.Nemesis):
    """Takes a backup before every third fault, while the loads go on."""

    def run(self, steps, count, seconds):
        super().run(self._backing_up(steps), count, seconds)

    def _backing_up(self, steps):
        for number, step in enumerate(steps):
            if number % 3 == 1:
                self._back_up(self.recorder.folder / "backup")
            yield step

    def _back_up(self, home):
        """The copy is then opened as an embedded store, and its newest version is read whole."""
        (home / "store").mkdir(parents=True)
        (home / "core-site.xml").write_text("<configuration/>")
        with self.recorder.request("backup", "harness") as backup:
            try:
                present = self._hadoop(home, "-ls", "-C", "/hypercube").split()
                folders = [path for name in BACKED_UP if (path := f"/hypercube/{name}") in present]
                self._hadoop(home, "-get", *folders, home / "store")
                backup.reply = self.traffic.command_line.restore(backup, home)
            except OSError as error:
                backup.reply = {"outcome": "failed", "notes": str(error)}
        shutil.rmtree(home)

    def _hadoop(self, settings, *words):
        namenode = self.cluster.processes(role="namenode", leader=True)[0]["address"]
        root = self.cluster.launcher.parent
        build = max((root / "target/dist").glob("build-*"), key=os.path.getmtime)
        settings = credentials.hadoop_settings(settings)
        java = ("java", f"@{root}/jvm.options", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", f"{settings}:{build}/lib/*")
        shell = ("org.apache.hadoop.fs.FsShell", "-fs", f"hdfs://{namenode}:{NAMENODE_PORT}")
        return run("timeout", HANG_SECONDS, *java, *shell, *words)
