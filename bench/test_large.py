"""The parts of a large run that need no cluster."""

import json
import lzma
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest

import engine
import large
import large_cluster
import monitor
import phases
import series
import usage
from large_record import LargeRecord

GOOD_FILE = "machines = m[1-3]\nsecure = false\nscratch = scratch\n"


def bench(*words):
    return subprocess.run([sys.executable, engine.ROOT / "bench/run", *map(str, words)], capture_output=True, text=True)


@pytest.mark.parametrize("last_step", large.LAST_STEPS)
def test_steps_that_use_all_their_time_take_22_minutes(last_step):
    spent = 0
    for steps in (large.LOADING_STEPS, (*large.COMMON_STEPS[len(large.LOADING_STEPS) :], last_step)):
        for step in ("wait", *steps):
            spent += large.usual_limit(step, steps[0], spent)
    assert spent == 22 * 60


def test_the_night_gets_what_loading_left_over_but_not_the_time_of_later_steps():
    assert large.usual_limit("night", "night", spent_seconds=280) == 800
    assert large.usual_limit("night", "night", spent_seconds=900) == 600


@pytest.mark.parametrize(
    ("text", "words", "complaint"),
    [
        (GOOD_FILE.replace("scratch = scratch", ""), [], "Give `scratch` a folder"),
        (GOOD_FILE.replace("secure = false", ""), [], "has no operator.token"),
        (GOOD_FILE, ["--limit", "nigth=5"], "must give positive seconds"),
    ],
)
def test_a_bad_command_begins_no_run(tmp_path, text, words, complaint):
    (tmp_path / "cluster.conf").write_text(text)
    refused = bench("large", "trial", "--config", tmp_path / "cluster.conf", "--work", tmp_path, *words)
    assert refused.returncode and complaint in refused.stderr
    assert not (tmp_path / "trial").exists()


@pytest.mark.parametrize(
    ("event", "facts", "exit_code"),
    [
        ("halfway", {"step_seconds": {"night": None}}, 3),
        ("halfway", {"step_seconds": {"night": None}, "halfway_seconds": 9}, 0),
        ("halfway", {"step_seconds": {"night": 12}, "halfway_seconds": 9}, 1),
        ("halfway", {"step_seconds": {"wait": 60}, "failures": {"wait": "Too late."}}, 1),
        ("night", {"step_seconds": {"night": 12}}, 0),
        ("night", {"step_seconds": {"night": 12}, "failures": {"night": "Too late."}}, 1),
    ],
)
def test_await_tells_what_has_happened_from_what_cannot_and_what_still_may(tmp_path, event, facts, exit_code):
    (tmp_path / "record.json").write_text(json.dumps({"complete": 1, "queries": 2, "failures": {}} | facts))
    waited = bench("await", tmp_path, event, "--seconds", 0.4)
    assert waited.returncode == exit_code and "Traceback" not in waited.stderr


def test_await_is_not_told_of_a_failure_that_the_run_is_about_to_try_again(tmp_path):
    record = LargeRecord(tmp_path, {"complete": 0, "queries": 2, "step_seconds": {}, "failures": {}})
    assert not record.step("generate", lambda: sys.exit("Too late."))
    assert bench("await", tmp_path, "halfway", "--seconds", 0.4).returncode == 1

    record.reopen(["generate", "load"])
    assert bench("await", tmp_path, "halfway", "--seconds", 0.4).returncode == 3
    assert LargeRecord.at(tmp_path).facts["earlier_failures"] == ["generate: Too late."]


def test_the_monitor_counts_only_the_interface_that_has_the_machines_address():
    assert monitor.interface_of("127.0.0.7") == "lo"
    with pytest.raises(SystemExit, match="--address"):
        monitor.interface_of("240.0.0.1")


def test_usage_covers_only_the_night_and_shows_when_a_worker_fell_silent(tmp_path):
    columns = ("time", "seconds", "cores", *monitor.COUNTERS, *monitor.LEVELS)
    for machine, last in {"steady": 200, "lost": 100}.items():
        lines = [dict.fromkeys(columns, 10) | {"time": time, "cores": 2} for time in range(10, last + 1, 10)]
        rows = [columns, *(map(str, line.values()) for line in lines), ("110", "1")]
        (tmp_path / machine).mkdir()
        (tmp_path / machine / monitor.FILE).write_text("\n".join(",".join(row) for row in rows))

    figures = usage.summarise(tmp_path, start=55, end=155, queries=1)
    assert figures["cpu_seconds"]["executor"] == 100 + 45
    assert figures["busy_fraction"] == pytest.approx(145 / 400, abs=0.001)
    assert figures["workers_lost_at_seconds"] == [45]


def test_a_phase_says_when_the_machines_finished_what_they_did_and_why_the_last_was_last(tmp_path):
    columns = ("time", "seconds", "cores", *monitor.COUNTERS, *monitor.LEVELS)
    quick = {"executor_s": 2, "collector_s": 1, "busy_s": 2}
    robbed = {"executor_s": 1, "busy_s": 1, "stolen_s": 3}
    machines = {f"quick{n}": (quick, 10, 30) for n in range(9)} | {"robbed": (robbed, 20, 30), "lost": (quick, 5, 5)}
    for machine, (work, busy_until, alive_until) in machines.items():
        idle = dict.fromkeys(columns, 0) | {"seconds": 1, "cores": 4}
        lines = [idle | {"time": time} | (work if time <= busy_until else {}) for time in range(1, alive_until + 1)]
        rows = [columns, *(map(str, line.values()) for line in lines)]
        (tmp_path / machine).mkdir()
        (tmp_path / machine / monitor.FILE).write_text("\n".join(",".join(row) for row in rows))

    phase = phases.of_period(tmp_path, origin=0, start=0, end=25)
    assert phase["machines_finished"] == {"half": 10, "nine_tenths": 10, "last": 19}
    shares = {name: share for name, share in phase["cores_until_nine_tenths"].items() if share}
    assert shares == {"computing": 0.25, "collector": 0.225, "stolen": 0.075, "idle": 0.45}
    assert phase["last_machines"][0] == {"work_over_mean": 1, "stolen": 0.6}


def test_the_series_has_each_second_of_each_machine_and_nothing_where_it_was_silent(tmp_path: Path) -> None:
    idle = dict.fromkeys(("time", "seconds", "cores", *monitor.COUNTERS, *monitor.LEVELS), 0) | {"cores": 4}
    lines = [
        idle | {"time": 101.5, "seconds": 2, "busy_s": 8, "runnable": 12},
        idle | {"time": 103, "seconds": 1.5, "busy_s": 3, "stolen_s": 3, "runnable": 2},
    ]
    (tmp_path / "lost").mkdir()
    rows = [idle, *(map(str, line.values()) for line in lines)]
    (tmp_path / "lost" / monitor.FILE).write_text("\n".join(",".join(row) for row in rows))

    series.write(tmp_path / "series", tmp_path, start=100, seconds=3.5)
    header, busy, stolen, _, _, runnable, _ = lzma.decompress((tmp_path / "series").read_bytes()).decode().split()
    assert header == "machine,figure,0,1,2,3"
    assert busy == "lost,busy_percent,100,75,50,"
    assert stolen == "lost,stolen_percent,0,25,50,"
    assert runnable == "lost,runnable_threads,12,7,2,"


def status_with(executors: int, last_pid: int) -> dict[str, Any]:
    """Of three workers. The last one's node has `last_pid`."""
    pids = {"m1": 2, "m2": 2, "m3": last_pid}
    roles = {"node": 3, "worker": 3, "executor": executors}
    processes = [{"role": role, "machine": m, "pid": pids[m]} for role, n in roles.items() for m in list(pids)[:n]]
    return {"ready": True, "whole": True, "problems": [], "processes": processes, "gateways": []}


@pytest.mark.parametrize(
    ("least", "grace_seconds", "looks", "accepted"),
    [
        (None, 0, [(2, 2), (3, 1), (3, 2)], 2),
        (2, 0, [(1, 2), (2, 1), (2, 2), (3, 2)], 2),
        (2, 20, [(2, 2), (2, 2), (3, 2)], 2),
        (2, 2, [(1, 2), (2, 2), (1, 2), (2, 2), (2, 2), (3, 2)], 4),
    ],
)
def test_a_run_waits_for_every_restart_and_a_while_for_the_last_executors(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    least: int | None,
    grace_seconds: int,
    looks: list[tuple[int, int]],
    accepted: int,
) -> None:
    """There is one look each second. The node that loaded the tables had the pid 1."""
    slept: list[float] = []
    monkeypatch.setattr(large_cluster, "time", SimpleNamespace(sleep=slept.append, monotonic=lambda: sum(slept)))
    (tmp_path / "cluster.conf").write_text(GOOD_FILE)
    cluster = large_cluster.LargeCluster(tmp_path / "cluster.conf", tmp_path, [])
    monkeypatch.setattr(cluster.admin, "run", lambda *_: status_with(*looks[len(slept)]))
    monkeypatch.setattr(cluster.system, "shell", lambda _: [{"cores": 8, "machines": 1}])

    cluster.await_workers(least, grace_seconds, {"m3 1"})
    assert len(slept) == accepted
