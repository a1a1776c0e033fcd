"""Builds the project once, and runs its tests side by side on the cores that this process may use."""

import argparse
import fcntl
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runner import discovery, jobs, project, quick_start
from runner.execution import Outcome, in_one_line
from runner.jobs import Declarations, Job
from runner.scheduler import LAUNCHER, Scheduler
from runner.suite_run import SuiteRun

USABLE_FRACTION_OF_MEMORY = 0.85
SKIP_CHARACTERS = 200
PTRACE_SCOPE = Path("/proc/sys/kernel/yama/ptrace_scope")


def parse_arguments() -> argparse.Namespace:
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30 * USABLE_FRACTION_OF_MEMORY
    parser = argparse.ArgumentParser(prog="testing/run", description=__doc__)
    parser.add_argument("patterns", nargs="*", metavar="JOB", help="such as store, NightTest or 'gateway/*.py'")
    parser.add_argument(
        "--memory", type=float, default=memory_gib, metavar="GIB", help="for all jobs together (default: %(default).0f)"
    )
    parser.add_argument("--list", action="store_true", help="only print the jobs and their needs")
    parser.add_argument("--no-build", action="store_true", help="use what the last run built")
    parser.add_argument("--record", action="store_true", help="keep the times of passed jobs in testing/times.csv")
    parser.add_argument("--strict", action="store_true", help="fail a fault run that this machine cannot make")
    parser.add_argument("--shake", action="store_true", help="hold up random threads, to bring out races")
    parser.add_argument("--repeat", type=int, default=1, metavar="N", help="run each job N times")
    options = parser.parse_args()
    if options.record and (options.shake or options.repeat > 1):
        parser.error("--record needs an ordinary run, without --shake or --repeat")
    if options.shake and os.geteuid() and PTRACE_SCOPE.exists() and int(PTRACE_SCOPE.read_text()):
        parser.error(f"--shake needs root, or 0 in {PTRACE_SCOPE}")
    return options


def build(run: SuiteRun, declarations: Declarations) -> None:
    """Leaves the launcher making its class-data archive, which only the jobs that use the launcher wait for."""
    run.say("Building.")
    with ThreadPoolExecutor() as threads:
        environments = threads.map(project.python_for, [*discovery.python_test_files(), discovery.FAULT_HARNESS])
        run.start([Job(LAUNCHER, declarations.needs_of(LAUNCHER), ["./hypercube", "--version"])])
        log = jobs.results_of(LAUNCHER) / "log"
        # Two Mavens must not write the same folders, and the launcher says this once its own has ended.
        while not (run.has_news() or log.exists() and "preparing a fast start" in log.read_text()):
            time.sleep(0.2)
        project.maven("package", "-DskipTests", *project.WRITE_CLASS_PATHS)
        list(environments)


def choose(found: list[Job], patterns: list[str]) -> list[Job]:
    for pattern in patterns:
        if not any(jobs.matches(job.name, pattern) for job in found):
            sys.exit(f"No job matches {pattern}. To see them all: testing/run --list")
    chosen = [job for job in found if any(jobs.matches(job.name, pattern) for pattern in patterns or ["*"])]
    for job in chosen:
        if job.needs.not_run_because:
            print(f"{job.name} is not run, because {job.needs.not_run_because}.")
    return [job for job in chosen if not job.needs.not_run_because]


def record(outcomes: dict[str, Outcome], found: list[Job]) -> None:
    usage = jobs.read_usage(jobs.RECORDED_USAGE)
    usage |= {name: outcome.usage for name, outcome in outcomes.items() if not outcome.failures}
    current = {job.name for job in found}.union(filter(jobs.is_build_step, usage))
    jobs.write_usage(jobs.RECORDED_USAGE, {name: usage[name] for name in usage if name in current})


def summarise(outcomes: dict[str, Outcome]) -> int:
    skips = [f"skipped {name}: {skip}" for name in sorted(outcomes) for skip in outcomes[name].skips]
    for skip in skips:
        print(skip[:SKIP_CHARACTERS])
    failures = [f"FAILED {name}: {failure}" for name in sorted(outcomes) for failure in outcomes[name].failures]
    for failure in failures:
        print(in_one_line(failure))
    passed = sum(outcome.passed for name, outcome in outcomes.items() if not jobs.is_build_step(name))
    print(f"{passed} passed, {len(failures)} failed, {len(skips)} skipped")
    return 1 if failures else 0


def build_and_test(options: argparse.Namespace) -> int:
    declarations, cores = Declarations.read(), os.sched_getaffinity(0)
    scheduler = Scheduler(cores, options.memory, jobs.read_usage(jobs.RECORDED_USAGE))
    run = SuiteRun(scheduler)
    shutil.rmtree(jobs.RESULTS, ignore_errors=True)
    jobs.RESULTS.mkdir()
    if not options.no_build:
        build(run, declarations)
    found = discovery.find_jobs(declarations, options.strict)
    chosen = choose(found, options.patterns)
    if options.list:
        run.finish()
        for job in chosen:
            needs = f"{job.needs.cores} cores {job.needs.memory_gib:2g} GiB"
            print(f"{scheduler.expected_seconds(job):4.0f} s {needs}  {job.name}")
        return 0
    run.say(f"Running {len(chosen)} of {len(found)} jobs on {len(cores)} cores and {options.memory:.0f} GiB.")
    chosen = [job.shaken() if options.shake else job for job in chosen]
    chosen += [job.repetition(number) for number in range(2, options.repeat + 1) for job in chosen]
    run.start(quick_start.archive_jobs(chosen) + chosen)
    run.finish()
    usage = {name: outcome.usage for name, outcome in run.outcomes.items()}
    jobs.write_usage(jobs.RESULTS / "times.csv", usage)
    if options.record:
        record(run.outcomes, found)
    run.say(f"The jobs took {sum(used.cpu_seconds for used in usage.values()) / 60:.0f} minutes of processor time.")
    return summarise(run.outcomes)


def main() -> int:
    options = parse_arguments()
    jobs.RESULTS.parent.mkdir(exist_ok=True)
    with jobs.RESULTS.with_suffix(".lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit("The tests are already running in this checkout.")
        try:
            return build_and_test(options)
        except KeyboardInterrupt:
            sys.exit("Interrupted.")
