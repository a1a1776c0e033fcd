"""Puts the launcher into the wheel, with those jars of its build that PySpark does not have."""

import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

ENGINE = "hypercube/engine"


class WheelContents(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        build = Path(subprocess.check_output([root / "hypercube", "--print-build"], text=True).strip())
        files = {root / name: name for name in ("hypercube", "jvm.options")}
        files |= {jar: jar.name for jar in build.glob("runtime/*.jar")}
        for name in {"hypercube-cli", *libraries(root)}:
            files |= {jar: f"target/dist/build-wheel/lib/{jar.name}" for jar in build.glob(f"lib/{name}-[0-9]*.jar")}
        build_data["force_include"] |= {str(file): f"{ENGINE}/{place}" for file, place in files.items()}


def libraries(root: Path) -> Iterator[str]:
    """What our modules ask for by name, other than Spark and Hadoop."""
    for pom in root.glob("*/pom.xml"):
        for library in ElementTree.parse(pom).iterfind("{*}dependencies/{*}dependency"):
            if library.findtext("{*}groupId") not in ("org.apache.spark", "org.apache.hadoop"):
                yield library.findtext("{*}artifactId", "")
