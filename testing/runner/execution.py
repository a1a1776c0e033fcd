"""Runs one job under a supervisor, and reads what became of its tests."""

import json
import os
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from runner import project, quick_start
from runner.jobs import Job, Usage

SUPERVISOR = Path(__file__).with_name("supervisor.py")
# By Automake's convention, a test that cannot run on this machine exits with this status.
SKIPPED_STATUS = 77
LOG_LINES = 60
FAILURE_LINES = 40
LINE_CHARACTERS = 500
GIST_CHARACTERS = 300
# How the fault harness marks a check that has failed.
BROKEN_PROMISE = "BROKEN"
LOG_FOLLOWS = "Its log ends:"
# A test's cluster has few cores, and does not live long enough to gain by a warm-up.
NO_WARM_UP = "-Dspark.hypercube.gateway.warmUp=false"


@dataclass
class Outcome:
    usage: Usage
    passed: int = 0
    failures: list[str] = field(default_factory=list)
    skips: list[str] = field(default_factory=list)


def execute(job: Job, cores: Sequence[int], limit_seconds: float, results: Path) -> Outcome:
    results.mkdir(parents=True, exist_ok=True)
    log, usage = results / "log", results / "usage.json"
    limits = ("--cores", *map(str, cores), f"--limit-seconds={limit_seconds}", f"--usage={usage}")
    shake = ["--shake"] if job.is_shaken else []
    network = [] if job.needs.downloads else ["--own-network"]
    with log.open("w") as output, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        status = subprocess.run(
            [project.python_with_tools(), SUPERVISOR, *limits, *shake, *network, "--", *job.command],
            cwd=job.directory,
            env=environment_of(job, scratch),
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        ).returncode
    outcome = Outcome(Usage(**json.loads(usage.read_text())) if usage.exists() else Usage(0, 0, 0))
    if job.writes_reports:
        for report in sorted(results.glob("TEST-*.xml")):
            add_report(outcome, report)
    elif status == SKIPPED_STATUS:
        outcome.skips.append(end_of(log))
        return outcome
    elif status == 0:
        outcome.passed = 1
    if not outcome.failures and (status or not (outcome.passed or outcome.skips)):
        problem = f"It exited with status {status}" if status else "It ran no test"
        outcome.failures.append(f"{problem}. {LOG_FOLLOWS}\n{end_of(log)}")
    return outcome


def environment_of(job: Job, scratch: str) -> dict[str, str]:
    """JAVA_TOOL_OPTIONS reaches every JVM that the job starts. A JVM's own options override it."""
    inherited = os.environ.get("JAVA_TOOL_OPTIONS", "")
    java_options = [*quick_start.java_options_of(job), NO_WARM_UP, inherited, f"'-Djava.io.tmpdir={scratch}'"]
    return {**os.environ, "TMPDIR": scratch, "JAVA_TOOL_OPTIONS": " ".join(java_options), **job.environment}


def add_report(outcome: Outcome, report: Path) -> None:
    try:
        tests = ElementTree.parse(report).iter("testcase")
    except ElementTree.ParseError as error:
        outcome.failures.append(f"{report} cannot be read: {error}")
        return
    for test in tests:
        if problems := [*test.findall("failure"), *test.findall("error")]:
            outcome.failures.append(f"{test.get('name')}\n{abridged(problems[0].text or '')}")
        elif (skip := test.find("skipped")) is not None:
            reason = (skip.get("message") or skip.text or "").strip().partition("\n")[0]
            outcome.skips.append(f"{test.get('name')}: {reason.removeprefix('org.opentest4j.TestAbortedException: ')}")
        else:
            outcome.passed += 1


def abridged(trace: str) -> str:
    """Leaves out the frames of others' Java, and the middle of what is still too long."""
    lines = [line for line in trace.splitlines() if not line.startswith("\tat ") or "hypercube" in line]
    if len(lines) > FAILURE_LINES:
        lines[FAILURE_LINES // 2 : -FAILURE_LINES // 2] = ["..."]
    return "\n".join(line[:LINE_CHARACTERS] for line in lines)


def in_one_line(failure: str) -> str:
    """The test, its message, its root cause and our first frame, for those who see only the end of a run."""
    title, *lines = failure.splitlines()
    frames = [line for line in lines if line.startswith("\tat ")]
    if explained_by_pytest := [line[1:] for line in lines if line.startswith("E  ")]:
        parts = [" ".join(explained_by_pytest), lines[-1]]
    elif frames and not title.endswith(LOG_FOLLOWS):
        causes = [line for line in lines if line.startswith("Caused by: ")]
        test_frames = [frame for frame in frames if "Test." in frame]
        parts = [" ".join(lines[: lines.index(frames[0])]), *causes[-1:], *dict.fromkeys([frames[0], *test_frames[:1]])]
    else:
        parts = [line for line in lines if line.startswith(BROKEN_PROMISE)] or lines[-3:]
    return " | ".join(" ".join(part.split())[:GIST_CHARACTERS] for part in [title, *parts] if part.strip())


def end_of(log: Path) -> str:
    return "\n".join(line[:LINE_CHARACTERS] for line in log.read_text(errors="replace").splitlines()[-LOG_LINES:])
