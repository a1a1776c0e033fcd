"""Requests made through ./hypercube."""

import json
import os
import subprocess
import time
from pathlib import Path

import workload
from clients.connect import in_background
from history import HANG_SECONDS, Request
from lab import credentials

OUTCOMES = {0: "complete", 1: "failed", 2: "bad_input", 3: "refused", 4: "unknown"}


def setting(**values):
    return [word for name, value in values.items() if value for word in ("--set", f"spark.hypercube.{name}={value}")]


def json_values(text):
    """Those that follow one another in the text."""
    while text := text.lstrip():
        value, end = json.JSONDecoder().raw_decode(text)
        text = text[end:]
        yield value


class CommandLine:
    name = "command line"

    def __init__(self, recorder, launcher, gateways, token=None):
        self.recorder = recorder
        self._environment = {"HYPERCUBE_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ParallelGCThreads=2"}
        self._environment |= {"HYPERCUBE_TOKEN": token} if token else {}
        self.launcher = launcher
        self.connect = credentials.command_line_url(gateways)
        self.running = {}
        self._killed = set()

    def load(self, batch):
        if isinstance(batch, workload.Change):
            return self._change(batch)
        files = [f"{table}={workload.file(self.recorder.folder, batch.key, table)}" for table in batch.tables]
        with self.recorder.request("load", self.name, **vars(batch)) as request:
            request.reply = self._run(request, "load", "--key", batch.key, *["--append"] * batch.append, *files)
        return request

    def _change(self, change):
        command, subject = ("query", change.statement) if change.statement else ("rollback", change.back_to)
        if change.compacts:
            command, subject = "compact", change.table
        with self.recorder.request("load", self.name, **vars(change)) as request:
            request.reply = self._run(request, command, "--key", change.key, "--", subject)
        return request

    def back_up(self, folder):
        with self.recorder.request("copy", self.name, name=folder.name) as request:
            request.reply = self._run(request, "backup", "--out", folder)
        return request

    def restore_backup(self, folder):
        with self.recorder.request("restore", self.name, name=folder.name) as request:
            request.reply = self._run(request, "restore", folder)
        return request

    def versions(self):
        with self.recorder.request("versions", self.name) as request:
            request.reply = self._run(request, "versions")
        return request

    def query(self, name, version=None, workers=None, url=None, memory=None, **settings):
        sent = dict(name=name, version=version, workers=workers, url=url, memory=memory, **settings)
        with self.recorder.request("query", self.name, **sent) as request:
            options = ["--out", url or self.recorder.folder / "results" / request.id]
            options += ["--version", version] if version else []
            options += ["--workers", workers] if workers else []
            options += setting(cellMemory=memory, **settings)
            request.reply = self._run(request, "query", *options, "--", workload.sql(name))
        return request

    def explain(self, name, version, workers):
        with self.recorder.request("estimate", self.name, name=name, version=version, workers=workers) as request:
            options = ["--version", version, "--workers", workers, "--no-reduce"]
            request.reply = self._run(request, "explain", *options, "--", workload.sql(name))
        return request

    def unruly(self, name, patience=None):
        """The client is killed when its patience, in seconds, is over."""
        with self.recorder.request("unruly", self.name, name=name, patience=patience) as request:
            reply = self._run(request, "query", "--", workload.UNRULY[name], limit_seconds=patience or HANG_SECONDS)
            request.reply = reply | {"outcome": "killed"} if patience and reply["outcome"] == "hung" else reply
        return request

    def restore(self, request, home):
        """Reads the newest version of the embedded store there whole."""
        return self._run(request, "query", "--", workload.CONTENTS, home=home)

    def night(self, name, queries, url=None, **settings):
        """Starts the night, or resumes it. The reply identifies each local result's file, to show that none is replaced."""
        out = self.recorder.folder / "results" / name
        with self.recorder.request("night", self.name, name=name, url=url, **settings) as request:
            options = ["--out", url or out, *setting(**settings)]
            reply = self._run(request, "night", queries, *options, limit_seconds=2 * HANG_SECONDS)
            summary = out / "night.json"
            request.reply = reply | {
                "summary": json.loads(summary.read_text()) if summary.exists() else None,
                "published": {
                    str(report.parent.relative_to(out)): [report.stat().st_ino, report.stat().st_mtime_ns]
                    for report in out.glob("[!._]*/[!._]*/_report.json")
                },
            }
        return request

    def named_night(self, name: str, queries: Path, **settings: object) -> Request:
        """Starts the night, or resumes it. The store keeps its results."""
        with self.recorder.request("night", self.name, name=name, is_named=True, **settings) as request:
            options = ["--name", name, *setting(**settings)]
            request.reply = self._run(request, "night", queries, *options, limit_seconds=2 * HANG_SECONDS)
        return request

    def trespass(self, text: str) -> Request:
        """Sends what this user may not do. A refusal is the right answer, so the command's own reply is `answer`."""
        with self.recorder.request("trespass", self.name, text=text) as request:
            request.reply = {"outcome": "complete", "answer": self._run(request, "query", "--", text)}
        return request

    def steer_night(self, kind: str, name: str, url: str, *words: object) -> Request:
        """Detaches, follows or cancels the night at the URL, as the words say."""
        with self.recorder.request(kind, self.name, name=name, url=url) as request:
            request.reply = self._run(request, "night", "--out", url, *words, limit_seconds=2 * HANG_SECONDS)
        return request

    def meddle(self, name: str, url: str, *words: object) -> Request:
        """The same for another user's night. A refusal is the right answer, so the command's own reply is `answer`."""
        with self.recorder.request("meddle", self.name, name=name, words=list(map(str, words))) as request:
            request.reply = {"outcome": "complete", "answer": self._run(request, "night", "--out", url, *words)}
        return request

    def shell(self, name, version, readings):
        """Pins the version, and reads the query through a view so many times. The reply has the rows of each reading."""
        script = f"CALL pin({version}); CREATE TEMP VIEW asked AS {workload.sql(name)};" + "SELECT * FROM asked;" * readings
        with self.recorder.request("shell", self.name, name=name, version=version, readings=readings) as request:
            reply = self._run(request, "shell", "--format", "json", script=script)
            tables = [table for table in json_values(reply.pop("output", "")) if table]
            request.reply = reply | {"readings": [[list(row.values()) for row in table] for table in tables[1:]]}
        return request

    def kill(self, request_id):
        """Whether the client was still running, and died of it."""
        process = self.running.get(request_id)
        if not process:
            return False
        self._killed.add(request_id)
        process.kill()
        return process.wait() < 0

    def _run(self, request, command, *words, limit_seconds=HANG_SECONDS, script=None, home=None):
        """A command that is given a script has no report, and its reply has what it printed as `output`."""
        store = ("--home", home) if home else ("--connect", self.connect)
        process = self.running[request.id] = subprocess.Popen(
            [self.launcher, command, *store, *["--json"] * (not script), *map(str, words)],
            stdin=script and subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            env=os.environ | self._environment,
        )
        if script:
            with process.stdin:
                process.stdin.write(script)
        output = in_background(process.stdout.read)
        timed_lines = in_background(lambda: [(time.time(), line) for line in process.stderr])

        def said():
            return {"notes": "".join(line for _, line in timed_lines.result()), "printed": timed_lines.result()}

        try:
            process.wait(limit_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return {"outcome": "hung"} | said()
        finally:
            del self.running[request.id]
        if process.returncode < 0 and request.id in self._killed:
            return {"outcome": "killed"} | said()
        outcome = OUTCOMES.get(process.returncode, "failed")
        if script:
            return {"outcome": outcome, "output": output.result()} | said()
        try:
            report = json.loads(output.result())
        except ValueError:
            report = None
        return {"outcome": outcome, "exit": process.returncode, "report": report} | said()
