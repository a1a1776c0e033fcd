"""Runs javac's lint, scalac's, ruff and mypy on every source file that testing/unlinted.txt does not name."""

import argparse
import itertools
import os
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from runner import project
from runner.project import ROOT

Command = Sequence[str | Path]

# "path" and "classfile" find fault with others' jars. "serial" wants a version on classes that are never stored.
# "try" objects to a resource that is held only for its scope.
JAVAC_OPTIONS = ("-Xlint:all,-path,-classfile,-serial,-try", "-Werror", "-proc:none", "-encoding", "UTF-8")
SCALAC_OPTIONS = ("-Xlint", "-deprecation", "-feature", "-unchecked", "-Werror", "-encoding", "UTF-8")
QUICK_START = "-XX:TieredStopAtLevel=1"


def language_of(path: Path) -> str | None:
    if not path.suffix and os.access(path, os.X_OK):
        with path.open("rb") as script:
            return "python" if b"python" in script.readline() else None
    return {".java": "java", ".scala": "scala", ".py": "python"}.get(path.suffix)


def files_to_lint(under: Sequence[Path]) -> list[Path]:
    unlinted = set((ROOT / "testing" / "unlinted.txt").read_text().splitlines())
    return [
        path
        for path in project.source_files()
        if project.relative(path) not in unlinted and any(map(path.is_relative_to, under)) and language_of(path)
    ]


def is_test(path: Path) -> bool:
    return "/src/test/" in project.relative(path) or project.is_python_test(path)


def has_pom(module: str) -> bool:
    return (ROOT / module / "pom.xml").exists()


def javac(module: str, files: list[Path], output: str) -> Iterator[Command]:
    class_path = os.pathsep.join(project.class_path(module)) if has_pom(module) else output
    yield [project.jdk_tool("javac"), f"-J{QUICK_START}", *JAVAC_OPTIONS, "-cp", class_path, "-d", output, *files]


def scalac(module: str, files: list[Path], output: str) -> Iterator[Command]:
    class_path = project.class_path(module)
    # The build has fetched the compiler into the repository that holds the library.
    library = next(jar for jar in class_path if "/scala-library/" in jar)
    compiler = [library.replace("scala-library", f"scala-{part}") for part in ("library", "reflect", "compiler")]
    java = [project.jdk_tool("java"), QUICK_START, "-Xmx2g", "-Xss8m", "-cp", os.pathsep.join(compiler)]
    yield [*java, "scala.tools.nsc.Main", *SCALAC_OPTIONS, "-cp", os.pathsep.join(class_path), "-d", output, *files]


def ruff_and_mypy(module: str, files: list[Path], output: str) -> Iterator[Command]:
    python = project.python_with_tools()
    yield [python, "-m", "ruff", "check", "--quiet", *files]
    if sources := [path for path in files if not is_test(path)]:
        yield ["env", f"MYPYPATH={module}", python, "-m", "mypy", "--config-file", "testing/mypy.ini", *sources]


def commands(files: list[Path], output: str) -> Iterator[Command]:
    for language, linter in {"python": ruff_and_mypy, "java": javac, "scala": scalac}.items():
        in_language = [path for path in files if language_of(path) == language]
        for module, in_module in itertools.groupby(in_language, project.module_of):
            yield from linter(module, list(in_module), output)


def compile_modules_of(files: list[Path]) -> None:
    folders = {project.module_of(path) for path in files if language_of(path) != "python"}
    if modules := sorted(filter(has_pom, folders)):
        project.maven("--projects", ",".join(modules), "--also-make", "test-compile", *project.WRITE_CLASS_PATHS)


def main() -> int:
    parser = argparse.ArgumentParser(prog="testing/lint", description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=[ROOT], help="files or folders (default: all)")
    parser.add_argument("--no-build", action="store_true", help="use the classes that are already compiled")
    options = parser.parse_args()
    if missing := [str(path) for path in options.paths if not path.exists()]:
        parser.error("no such file or folder: " + ", ".join(missing))
    files = files_to_lint([path.resolve() for path in options.paths])
    if not options.no_build:
        compile_modules_of(files)
    with tempfile.TemporaryDirectory() as output:
        statuses = [subprocess.run(command, cwd=ROOT).returncode for command in commands(files, output)]
    print(f"Linted {len(files)} files: {'see the findings above' if any(statuses) else 'no findings'}.")
    return int(any(statuses))
