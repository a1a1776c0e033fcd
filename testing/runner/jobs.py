"""A job, what it declares that it needs, and what it was seen to use."""

import csv
import dataclasses
import fnmatch
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from runner.project import ROOT

DECLARATIONS = ROOT / "testing" / "jobs.toml"
RECORDED_USAGE = ROOT / "testing" / "times.csv"
RESULTS = ROOT / "target" / "suite"
SLOW_STAGES = "-Dspark.plugins.defaultList=hypercube.testing.SlowStagesPlugin"


@dataclass(frozen=True)
class Needs:
    """The keys of jobs.toml, which testing/README.md explains."""

    cores: int = 2
    memory_gib: float = 4
    parts: int | Literal["each"] = 1
    launcher: bool = False
    downloads: bool = False
    compiler_tier: Literal[1, 4] = 1
    class_archive: bool = False
    java_options: Sequence[str] = ()
    not_run_because: str = ""


@dataclass(frozen=True)
class Declarations:
    by_pattern: Mapping[str, Mapping[str, Any]]

    @staticmethod
    def read() -> "Declarations":
        return Declarations(tomllib.loads(DECLARATIONS.read_text()))

    def needs_of(self, name: str) -> Needs:
        """A later pattern overrides an earlier one."""
        needs = Needs()
        for pattern, declared in self.by_pattern.items():
            if matches(name, pattern):
                needs = dataclasses.replace(needs, **declared)
        return needs


@dataclass(frozen=True)
class Job:
    name: str
    needs: Needs
    command: Sequence[str | Path] = ()
    directory: Path = ROOT
    environment: Mapping[str, str] = field(default_factory=dict)
    # Whether it leaves reports in JUnit's XML format among its results. Otherwise the whole job is one test.
    writes_reports: bool = False
    is_shaken: bool = False

    def shaken(self) -> "Job":
        """Only the JVM of a JUnit class has the plugin on its class path."""
        program, *arguments = self.command
        options = [SLOW_STAGES] if Path(program).name == "java" else []
        return dataclasses.replace(self, command=[program, *options, *arguments], is_shaken=True)

    def repetition(self, number: int) -> "Job":
        """The same job with a name and results of its own, so that both can run at once."""
        name = f"{self.name}#{number}"

        def moved(text: str | Path) -> str:
            return str(text).replace(str(results_of(self.name)), str(results_of(name)))

        environment = {variable: moved(value) for variable, value in self.environment.items()}
        return dataclasses.replace(self, name=name, command=list(map(moved, self.command)), environment=environment)

    @property
    def recorded_name(self) -> str:
        return self.name.partition("#")[0]


@dataclass(frozen=True)
class Usage:
    seconds: float
    cpu_seconds: float
    memory_gib: float


def matches(name: str, pattern: str) -> bool:
    """Whether the pattern covers whole, adjacent parts of a name such as cli/NightTest/2."""
    return fnmatch.fnmatchcase(f"/{name}/", f"*/{pattern.strip('/')}/*")


def is_build_step(name: str) -> bool:
    return name.startswith("build/")


def results_of(name: str) -> Path:
    return RESULTS / name


def read_usage(file: Path) -> dict[str, Usage]:
    _, *rows = csv.reader(file.read_text().splitlines())
    return {name: Usage(*map(float, figures)) for name, *figures in rows}


def write_usage(file: Path, usage: Mapping[str, Usage]) -> None:
    with file.open("w") as stream:
        table = csv.writer(stream, lineterminator="\n")
        table.writerow(["job", *(column.name for column in dataclasses.fields(Usage))])
        for name in sorted(usage):
            table.writerow([name, *(f"{figure:.1f}" for figure in dataclasses.astuple(usage[name]))])
