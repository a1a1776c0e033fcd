"""Finds every job: the JUnit classes, the Python test files, the fault runs and the linters."""

import collections
import json
import os
import re
import runpy
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from runner import project
from runner.jobs import Declarations, Job, results_of
from runner.project import ROOT
from runner.surefire import SurefireSettings

CONSOLE = "org.junit.platform.console.ConsoleLauncher"
CONSOLE_OPTIONS = ("--disable-banner", "--disable-ansi-colors", "--include-classname=.*")
# The identifier of a method or an inner class, directly below its class.
MEMBER = re.compile(r"\((\[engine:[^/]+]/\[class:([^/]+)]/\[[\w-]+:(\w+)[^/]*])\)$", re.MULTILINE)
# Thread pools and local Sparks are sized by this, so a test does the same on every machine.
APPARENT_CORES = 8
FAULT_HARNESS = ROOT / "faults" / "run"

# What selects each test or group of tests in a class or file, by a short name.
Selectors = dict[str, list[str]]


def find_jobs(declarations: Declarations, strict: bool) -> list[Job]:
    modules = [classes.parents[1].name for classes in sorted(ROOT.glob("*/target/test-classes"))]
    searches = [
        *(junit_jobs(declarations, module) for module in modules),
        *(pytest_jobs(declarations, file) for file in python_test_files()),
        fault_jobs(declarations, strict),
        lint_jobs(declarations),
    ]
    with ThreadPoolExecutor() as threads:
        jobs = [job for found in threads.map(lambda search: list(search), searches) for job in found]
    if repeated := [name for name, count in collections.Counter(job.name for job in jobs).items() if count > 1]:
        sys.exit("Each of these names belongs to two jobs, so rename one: " + ", ".join(repeated))
    return jobs


def split(
    declarations: Declarations, name: str, whole: str, find_selectors: Callable[[], Selectors]
) -> dict[str, list[str]]:
    """The selectors of each job that a class or file is divided into."""
    parts = declarations.needs_of(name).parts
    if parts == 1 or not (selectors := find_selectors()):
        return {name: [whole]}
    jobs = collections.defaultdict(list)
    for index, member in enumerate(sorted(selectors)):
        jobs[f"{name}/{member if parts == 'each' else index % parts + 1}"].extend(selectors[member])
    return jobs


def output_of(command: list[str | Path], directory: Path, environment: dict[str, str]) -> str:
    done = subprocess.run(command, cwd=directory, env=os.environ | environment, capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"The tests in {directory} could not be listed:\n{done.stdout}{done.stderr}")
    return done.stdout


def java_for(module: str) -> list[str]:
    return [
        project.jdk_tool("java"),
        *SurefireSettings(module).java_options(),
        f"-XX:ActiveProcessorCount={APPARENT_CORES}",
        *("-cp", os.pathsep.join(project.class_path(module))),
    ]


def junit_jobs(declarations: Declarations, module: str) -> Iterator[Job]:
    java, environment = java_for(module), SurefireSettings(module).environment()
    scan = ("discover", *CONSOLE_OPTIONS, "--details=flat", "--scan-classpath=target/test-classes")
    classes: dict[str, Selectors] = collections.defaultdict(lambda: collections.defaultdict(list))
    listing = output_of([*java, CONSOLE, *scan], ROOT / module, environment)
    for identifier, class_name, member in MEMBER.findall(listing):
        classes[class_name][member].append(f"--select-unique-id={identifier}")
    simple_names = collections.Counter(class_name.rpartition(".")[2] for class_name in classes)
    for class_name, members in classes.items():
        simple_name = class_name.rpartition(".")[2]
        whole_name = f"{module}/{simple_name if simple_names[simple_name] == 1 else class_name}"
        for name, selectors in split(declarations, whole_name, f"--select-class={class_name}", members.copy).items():
            needs = declarations.needs_of(name)
            options = ("-ea", f"-XX:TieredStopAtLevel={needs.compiler_tier}", f"-XX:ParallelGCThreads={needs.cores}")
            execute = ("execute", *CONSOLE_OPTIONS, f"--reports-dir={results_of(name)}", *selectors)
            # Two Sparks that start in the same second would give their executors the same folders.
            own_home = {"SPARK_HOME": str(results_of(name) / "spark-home")} if "SPARK_HOME" in environment else {}
            command = [*java, *options, *needs.java_options, CONSOLE, *execute]
            yield Job(name, needs, command, ROOT / module, environment | own_home, writes_reports=True)


def python_test_files() -> list[Path]:
    return list(filter(project.is_python_test, project.source_files()))


def pytest_jobs(declarations: Declarations, file: Path) -> Iterator[Job]:
    module = project.module_of(file)
    pytest: list[str | Path] = [project.python_for(file), "-m", "pytest", "-p", "no:cacheprovider", "-p", "prompt_exit"]
    environment = {"PYTHONPATH": str(ROOT / "testing" / "python"), "PYTHONUNBUFFERED": "1"}
    if module == "gateway":
        server = ("-Xmx2g", "hypercube.gateway.server.GatewayServer")
        environment["GATEWAY_COMMAND"] = json.dumps([*java_for(module), *server])

    def find_selectors() -> Selectors:
        listing = output_of([*pytest, "--collect-only", "--verbosity=-1", file], ROOT / module, environment)
        return {member: [f"{file}::{member}"] for member in re.findall(r"^\S+?\.py::(\w+)", listing, re.MULTILINE)}

    for name, selectors in split(declarations, f"{module}/{file.name}", str(file), find_selectors).items():
        command = [*pytest, "--verbosity=1", f"--junit-xml={results_of(name)}/TEST-pytest.xml", *selectors]
        yield Job(name, declarations.needs_of(name), command, ROOT / module, environment, writes_reports=True)


def fault_jobs(declarations: Declarations, strict: bool) -> Iterator[Job]:
    harness = (project.python_for(FAULT_HARNESS), FAULT_HARNESS)
    for run in runpy.run_path(str(FAULT_HARNESS.with_name("suite.py")))["RUNS"]:
        name = f"faults/{run}"
        yield Job(name, declarations.needs_of(name), [*harness, "suite", run, *([] if strict else ["--lenient"])])


def lint_jobs(declarations: Declarations) -> Iterator[Job]:
    commands = {"lint/sources": ["testing/lint", "--no-build"], "lint/format": [*project.MAVEN, "spotless:check"]}
    for name, command in commands.items():
        yield Job(name, declarations.needs_of(name), command)
