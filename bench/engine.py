"""The system under test, driven through its command line as a user would."""

import contextlib
import copy
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JAVA = Path(os.environ["JAVA_HOME"], "bin", "java") if os.environ.get("JAVA_HOME") else Path("java")
QUERIES = Path(__file__).resolve().parent / "queries"


class Engine:
    """The ./hypercube of the checkout `root`."""

    def __init__(self, place, work, settings=(), root=ROOT):
        self.place, self.launcher, self.deadline = place, root / "hypercube", None
        self.log = work / "hypercube.log"
        self.settings = [word for setting in settings for word in ("--set", setting)]

    def at(self, home):
        """The same build and settings, over another --home."""
        other = copy.copy(self)
        other.place = ["--home", home]
        return other

    def start_cluster(self, shape):
        """`shape` has `machines`, `cores` and `memory`. The last two may be None."""
        sizes = {"--machines": shape.machines, "--cores": shape.cores, "--memory": shape.memory}
        self._forget_shards("machines/*/worker/layout")
        self.run("cluster", "up", *(word for pair in sizes.items() if pair[1] for word in pair))

    def start(self, *words, java_options=""):
        """Starts a command, for `finish` to wait for."""
        settings = self.settings if words[0] in ("query", "night") else []
        if words[0] == "night":
            self._forget_shards("layout")
        return self._launch(*words, *settings, *self.place, "--json", stdin=subprocess.DEVNULL, java_options=java_options)

    def finish(self, process):
        return json.loads(self.output(process))

    def run(self, *words):
        return self.finish(self.start(*words))

    def shell(self, statements):
        """Runs them all in one session, and gives the rows of all."""
        output = self.output(self.open_shell(), "".join(f"{statement};\n" for statement in statements).encode())
        return [row for answer in output.split(b"]\n")[:-1] for row in json.loads(answer + b"]")]

    def open_shell(self):
        """A shell that answers each statement with a JSON array, which has a line for each row."""
        shell = self._launch("shell", *self.place, stdin=subprocess.PIPE)
        shell.stdin.write(b".mode json\n")
        return shell

    def load(self, tables):
        place = tables.place_for(self)
        return self.run("load", *(f"{name}={place}/{name}" for name in tables.names))["version"]

    def make_once(self, out, *words):
        """Runs a command whose --out is the same every time, unless that is there already."""
        process = self.start(*words, "--out", out)
        answer = json.loads(process.communicate()[0] or "{}")
        if process.returncode and answer.get("error", {}).get("code") != "OUTPUT_EXISTS":
            sys.exit(f"Could not make {out}: {answer}. See {self.log}.")
        return out

    @contextlib.contextmanager
    def limited_to(self, seconds):
        """A command that is started in this block is killed once the seconds are over. None sets no limit."""
        self.deadline = None if seconds is None else time.monotonic() + seconds
        try:
            yield
        finally:
            self.deadline = None

    def is_late(self):
        return self.deadline is not None and time.monotonic() >= self.deadline

    def _forget_shards(self, pattern: str) -> None:
        """A new engine or cluster would begin from the shards that the last one has left in the home, and not be cold."""
        for folder in Path(self.place[1]).glob(pattern) if "--home" in self.place[:1] else ():
            shutil.rmtree(folder, ignore_errors=True)

    def _launch(self, *words, stdin, java_options=""):
        command = [str(word) for word in (self.launcher, *words)]
        flags = {"HYPERCUBE_JAVA_OPTIONS": f"{os.environ.get('HYPERCUBE_JAVA_OPTIONS', '')} {java_options}"}
        self.log.parent.mkdir(parents=True, exist_ok=True)
        with self.log.open("a") as log:
            print(time.strftime("%H:%M:%S $"), *command, file=log, flush=True)
            process = subprocess.Popen(
                command, bufsize=0, stdin=stdin, stdout=subprocess.PIPE, stderr=log, env=os.environ | flags
            )
        if self.deadline:
            alarm = threading.Timer(self.deadline - time.monotonic(), process.kill)
            alarm.daemon = True
            alarm.start()
        return process

    def output(self, process, script=None):
        try:
            output = process.communicate(script)[0]
        finally:
            process.kill()  # This benchmark may have been told to stop.
        if process.returncode and self.is_late():
            sys.exit(f"`hypercube {process.args[1]}` was stopped at its time limit. See {self.log}.")
        if process.returncode:
            error = json.loads(output).get("error") if output.startswith(b"{") else None
            sys.exit(f"`hypercube {process.args[1]}` ended with {process.returncode}: {error}. See {self.log}.")
        return output


def cores():
    """The cores that this process may use, so `taskset` confines DuckDB and the engine alike."""
    return len(os.sched_getaffinity(0))


@contextlib.contextmanager
def opened(options):
    """The engine that the options name. A store or cluster that is made here is gone afterwards."""
    if options.connect or options.home:
        place = ["--connect", options.connect] if options.connect else ["--home", options.home]
        yield Engine(place, options.work, options.set)
        return
    home = options.work / "home"
    engine = Engine(["--home", home], options.work, options.set)
    try:
        if options.machines:
            engine.start_cluster(options)
        yield engine
    finally:
        engine.run("cluster", "down")
        shutil.rmtree(home, ignore_errors=True)
