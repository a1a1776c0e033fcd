"""The checkout: its files, its Maven modules and its Python environments."""

import fcntl
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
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


def jdk_tool(name: str) -> str:
    home = os.environ.get("JAVA_HOME")
    return f"{home}/bin/{name}" if home else name


def maven(*arguments: str) -> None:
    command = ["mvn", "--batch-mode", "--quiet", "--threads", "4", "-Pfull", *arguments]
    if subprocess.run(command, cwd=ROOT, stdin=subprocess.DEVNULL).returncode:
        sys.exit("The build failed: " + " ".join(command))


def class_path(module: str) -> list[str]:
    """That of the module's tests, once Maven has run with WRITE_CLASS_PATHS."""
    target = ROOT / module / "target"
    libraries = (target / "test.classpath").read_text().split(os.pathsep)
    return [str(target / "test-classes"), str(target / "classes"), *libraries]


def python_with(requirements: Path, environment: Path) -> Path:
    """Makes a virtual environment, unless it already has these requirements, and returns its interpreter."""
    python, installed = environment / "bin" / "python", environment / "requirements.txt"
    environment.mkdir(parents=True, exist_ok=True)
    with open(environment / "install.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not installed.exists() or installed.read_text() != requirements.read_text():
            subprocess.run([sys.executable, "-m", "venv", environment], check=True)
            install = ("-m", "pip", "install", "--quiet", "--disable-pip-version-check")
            subprocess.run([python, *install, "-r", requirements], check=True)
            installed.write_text(requirements.read_text())
    return python


def python_with_tools() -> Path:
    return python_with(ROOT / "testing" / "requirements.txt", ROOT / "target" / "tools-venv")
