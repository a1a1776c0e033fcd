"""The system under test, driven through its command line as a user would."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parent.parent / "hypercube"
QUERIES = Path(__file__).resolve().parent / "queries"


class Engine:
    def __init__(self, place, work, settings=()):
        self.place = place
        self.log = work / "hypercube.log"
        self.settings = [word for setting in settings for word in ("--set", setting)]

    def start(self, *words):
        """Starts a command, for `finish` to wait for."""
        settings = self.settings if words[0] in ("query", "night") else []
        command = [str(word) for word in (LAUNCHER, *words, *settings, *self.place, "--json")]
        self.log.parent.mkdir(parents=True, exist_ok=True)
        with self.log.open("a") as log:
            print("$", *command, file=log, flush=True)
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log)

    def finish(self, process):
        output = process.communicate()[0]
        if process.returncode:
            error = json.loads(output).get("error") if output else None
            sys.exit(f"`hypercube {process.args[1]}` ended with {process.returncode}: {error}. See {self.log}.")
        return json.loads(output)

    def run(self, *words):
        return self.finish(self.start(*words))

    def shell(self, statements):
        """Runs them all in one session, and gives the rows of all."""
        script = ".mode json\n" + "".join(f"{statement};\n" for statement in statements)
        command = [LAUNCHER, "shell", *self.place]
        with self.log.open("a") as log:
            shell = subprocess.run(command, input=script.encode(), stdout=subprocess.PIPE, stderr=log)
        if shell.returncode:
            sys.exit(f"`hypercube shell` ended with {shell.returncode}. See {self.log}.")
        return [row for line in shell.stdout.splitlines() for row in json.loads(line)]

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
            shape = {"--machines": options.machines, "--cores": options.cores, "--memory": options.memory}
            engine.run("cluster", "up", *(word for pair in shape.items() if pair[1] for word in pair))
        yield engine
    finally:
        engine.run("cluster", "down")
        shutil.rmtree(home, ignore_errors=True)
