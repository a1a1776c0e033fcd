import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from runner.execution import execute, in_one_line
from runner.jobs import Job, Needs, results_of

CORE = max(os.sched_getaffinity(0))
PASSED = '<testcase name="good"/>'


@pytest.fixture
def run(tmp_path):
    def outcome_of(script, limit_seconds=300, report=None, **needs):
        if report is not None:
            (tmp_path / "TEST-example.xml").write_text(f"<testsuite>{report}</testsuite>")
        job = Job("example", Needs(**needs), ["sh", "-c", script], tmp_path, writes_reports=report is not None)
        return execute(job, [CORE], limit_seconds, tmp_path)

    return outcome_of


def test_a_job_sees_only_its_cores(run):
    assert run(f"grep -Px 'Cpus_allowed_list:\\s+{CORE}' /proc/self/status").passed == 1


def test_a_job_has_ports_of_its_own_unless_it_downloads(run):
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        pytest.skip("This user cannot make a network namespace.")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = taken.getsockname()
        program = f"import socket; server = socket.create_server({address}); socket.create_connection({address})"
        assert run(f'"{sys.executable}" -c "{program}"').passed == 1
        assert "already in use" in run(f'"{sys.executable}" -c "{program}"', downloads=True).failures[0]


def test_a_jvm_has_the_jobs_temporary_folder(run):
    assert run('java -XshowSettings:properties -version 2>&1 | grep -F "java.io.tmpdir = $TMPDIR"').passed == 1


def test_a_failed_command_shows_the_end_of_its_log(run):
    outcome = run("seq 1000; exit 3")
    (failure,) = outcome.failures
    assert outcome.passed == 0 and "status 3" in failure and failure.endswith("999\n1000") and "\n500\n" not in failure


def test_a_command_that_cannot_run_here_is_skipped_with_its_reason(run):
    outcome = run("echo needs root; exit 77")
    assert (outcome.passed, outcome.failures, outcome.skips) == (0, [], ["needs root"])


def test_reports_are_counted_test_by_test(run):
    failed = '<testcase name="bad"><failure>3 is not 4</failure></testcase>'
    broken = '<testcase name="broken"><error>no file</error></testcase>'
    skipped = '<testcase name="later"><skipped message="no browser"/></testcase>'
    outcome = run("exit 1", report=2 * PASSED + failed + broken + skipped)
    assert outcome.passed == 2
    assert outcome.failures == ["bad\n3 is not 4", "broken\nno file"]
    assert outcome.skips == ["later: no browser"]


@pytest.mark.parametrize("script, report", [("kill -9 $$", PASSED), ("true", ""), ("exit 77", ""), ("true", "<torn")])
def test_a_job_fails_if_it_crashes_or_reports_no_test(run, script, report):
    assert run(script, report=report).failures


def test_a_hung_job_is_ended_and_fails_even_if_it_then_exits_cleanly(run):
    (failure,) = run("trap 'exit 0' QUIT; sleep 1000 & wait", limit_seconds=1).failures
    assert "had not finished after 1 s" in failure


def test_a_daemon_is_measured_and_does_not_outlive_its_job(run, tmp_path):
    daemon = "import os, time\nwhile time.process_time() < 0.5: pass\nprint(os.getpid(), flush=True)\ntime.sleep(1000)"
    outcome = run(f"setsid --fork '{sys.executable}' -c '{daemon}' | head -n 1 >pid")
    assert outcome.passed == 1 and outcome.usage.cpu_seconds >= 0.5
    assert not Path("/proc", (tmp_path / "pid").read_text().strip()).exists()


@pytest.mark.parametrize(
    "failure, line",
    [
        (
            "a()\nAborted:\n  lost\n\tat hypercube.A.b\n\tat hypercube.ATest.a\nCaused by: X\nCaused by: Y",
            "a() | Aborted: lost | Caused by: Y | at hypercube.A.b | at hypercube.ATest.a",
        ),
        ("test_a\n>   assert x == 4\nE   assert 3 == 4\n\na.py:7: Error", "test_a | assert 3 == 4 | a.py:7: Error"),
        ("Its log ends:\n\tat hypercube.A.b\n1\n2\n3", "Its log ends: | 1 | 2 | 3"),
        ("Its log ends:\nBROKEN x1  a\nkept b\nkept c\n2 passed, 1 failed", "Its log ends: | BROKEN x1 a"),
    ],
)
def test_one_line_says_why_a_test_failed(failure, line):
    assert in_one_line(failure) == line


def test_a_repetition_keeps_its_results_apart():
    first, second = results_of("core/ATest"), results_of("core/ATest#2")
    again = Job("core/ATest", Needs(), [f"--reports={first}"], environment={"HOME": f"{first}/home"}).repetition(2)
    assert (again.command, again.environment) == ([f"--reports={second}"], {"HOME": f"{second}/home"})
    assert again.recorded_name == "core/ATest"
