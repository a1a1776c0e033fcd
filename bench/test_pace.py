"""The speeds that `bench/run pace` draws, how it pins and slows a process, and a whole small run."""

import itertools
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

import pytest

import uneven
from machine import Throttle
from test_large import bench

SLEEPING_THREADS = "import threading; threading.Thread(target=threading.Event().wait).start(); print(flush=True)"


@pytest.fixture
def sleepers():
    """Two processes, each of two threads."""
    processes = [subprocess.Popen([sys.executable, "-c", SLEEPING_THREADS], stdout=subprocess.PIPE) for _ in range(2)]
    for process in processes:
        process.stdout.readline()
    yield [process.pid for process in processes]
    for process in processes:
        process.kill()
        process.communicate()


@pytest.mark.parametrize("machines", [4, 10, 28, 250])
def test_some_machine_is_always_slow_and_each_has_its_turn(machines):
    speeds = uneven.Speeds(machines, seed=1, spell_seconds=10)
    seconds = [speeds.at(second) for second in range(3600)]
    assert all(0.25 <= min(now) <= 0.5 and max(now) == 1 for now in seconds)
    assert all(min(own) <= 0.5 for own in zip(*seconds, strict=True))
    assert statistics.fmean(itertools.chain(*seconds)) == pytest.approx(0.83, abs=0.02)
    assert uneven.Speeds(machines, seed=1, spell_seconds=10).at(100) == seconds[100]
    assert uneven.Speeds(machines, seed=2, spell_seconds=10).at(100) != seconds[100]


def test_every_thread_of_an_executor_is_kept_apart_from_the_others(sleepers):
    def cpus_of(pid):
        return [os.sched_getaffinity(int(thread.name)) for thread in Path(f"/proc/{pid}/task").iterdir()]

    (executor, daemon), cpus = sleepers, os.sched_getaffinity(0)
    with uneven.pinned([executor], [daemon], cores_each=1):
        assert cpus_of(executor) == [{min(cpus)}] * 2
        assert cpus_of(daemon) == [cpus - {min(cpus)}] * 2
        assert os.sched_getaffinity(0) == cpus - {min(cpus)}
    assert cpus_of(executor) == cpus_of(daemon) == [cpus] * 2 and os.sched_getaffinity(0) == cpus


def test_a_throttle_that_ends_in_a_pause_lets_its_process_go_on(sleepers):
    throttle = Throttle(lambda: sleepers[:1], lambda: 0.5, period_seconds=3600)
    try:
        assert os.WIFSTOPPED(os.waitpid(sleepers[0], os.WUNTRACED)[1])
    finally:
        throttle.end()
    assert os.WIFCONTINUED(os.waitpid(sleepers[0], os.WCONTINUED | os.WNOHANG)[1])
    assert throttle.speed_so_far() < 1


def test_a_small_run_slows_its_executors_checks_its_answers_and_ends_with_one_figure(tmp_path):
    size = ("--machines", 4, "--memory", "1g", "--scale", 1, "--queries", 4, "--warm-up", 2, "--rest", 0)
    run = bench("pace", *size, "--work", tmp_path)
    logs = (file for file in tmp_path.glob("logs-*/**/*") if file.is_file())
    ends = "".join(f"\n{file}:\n{file.read_text(errors='replace')[-3000:]}" for file in logs)
    assert run.returncode == 0, run.stdout + run.stderr + ends
    assert "All 4 answers match DuckDB" in run.stdout
    line = r"wall (\S+) s; executors' CPU (\S+) s; pace (\S+);.* mean speed (\S+)"
    wall, cpu, pace, speed = map(float, re.search(line, run.stdout).groups())
    assert cpu > 0 and pace == pytest.approx(cpu / (4 * wall), rel=0.1) and speed < 1
    assert float(re.search(r"\nmedian wall: (\S+)\n\Z", run.stdout)[1]) == pytest.approx(wall, abs=0.06)
