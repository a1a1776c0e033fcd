"""The checkout: its files, its Maven modules and its Python environments."""

import fcntl
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CONSTRAINTS = ROOT / "testing" / "constraints.txt"
MAVEN = ("mvn", "--batch-mode", "--quiet", "-Pfull")
WRITE_CLASS_PATHS = ("dependency:build-classpath", "-Dmdep.outputFile=target/test.classpath")


def source_files() -> Iterator[Path]:
    """Needs no git, since a checkout may have come as an archive."""
    for parent, folders, names in os.walk(ROOT):
        folders[:] = sorted(name for name in folders if name not in ("target", "__pycache__") and name[0] != ".")
        yield from (Path(parent, name) for name in sorted(names))


def relative(path: Path) -> str:
    return str(path.relative_to(ROOT))


def module_of(path: Path) -> str:
    return path.relative_to(ROOT).parts[0]


def is_python_test(path: Path) -> bool:
    return path.match("test_*.py") or path.match("*_test.py")


def jdk_tool(name: str) -> str:
    home = os.environ.get("JAVA_HOME")
    return f"{home}/bin/{name}" if home else name


def maven(*arguments: str) -> None:
    command = [*MAVEN, "--threads", "4", *arguments]
    if subprocess.run(command, cwd=ROOT, stdin=subprocess.DEVNULL).returncode:
        sys.exit("The build failed: " + " ".join(command))


def libraries(module: str) -> list[str]:
    """Those of the module's tests, once Maven has run with WRITE_CLASS_PATHS."""
    return (ROOT / module / "target" / "test.classpath").read_text().split(os.pathsep)


def class_path(module: str) -> list[str]:
    """The jars come first, since a class-data archive serves only a class path that begins with its own."""
    return [*libraries(module), *(str(ROOT / module / "target" / name) for name in ("test-classes", "classes"))]


def python_for(file: Path) -> Path:
    """The interpreter of an environment that has pytest and the nearest requirements.txt above the file."""
    for folder in file.relative_to(ROOT).parents:
        if (requirements := ROOT / folder / "requirements.txt").exists():
            return python_with(requirements)
    return python_with_tools()


def python_with_tools() -> Path:
    return python_with(ROOT / "testing" / "requirements.txt")


def python_with(requirements: Path) -> Path:
    environment = ROOT / "target" / "venvs" / relative(requirements.parent).replace("/", "-")
    python, installed = environment / "bin" / "python", environment / "requirements.txt"
    beside = requirements.with_name(CONSTRAINTS.name)
    constraints = beside if beside.exists() else CONSTRAINTS
    wanted = requirements.read_text() + constraints.read_text()
    environment.mkdir(parents=True, exist_ok=True)
    with open(environment / "install.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not installed.exists() or installed.read_text() != wanted:
            subprocess.run([sys.executable, "-m", "venv", environment], check=True)
            install = ("-m", "pip", "install", "--quiet", "--disable-pip-version-check")
            subprocess.run([python, *install, "pytest", "-r", requirements, "-c", constraints], check=True)
            installed.write_text(wanted)
    return python
