"""How the poms tell Surefire to start a module's tests, so that they start alike without Maven."""

import re
from collections.abc import Iterable
from xml.etree import ElementTree

from runner.project import ROOT

CONFIGURATION = ".//{*}plugin[{*}artifactId='maven-surefire-plugin']/{*}configuration/{*}"


class SurefireSettings:
    def __init__(self, module: str) -> None:
        self._poms = [ElementTree.parse(folder / "pom.xml") for folder in (ROOT, ROOT / module)]
        self._properties = dict(self._elements("{*}properties/*")) | {
            "maven.multiModuleProjectDirectory": str(ROOT),
            "project.basedir": str(ROOT / module),
            "project.build.directory": str(ROOT / module / "target"),
        }

    def java_options(self) -> list[str]:
        words = dict(self._elements(CONFIGURATION + "argLine"))["argLine"].split()
        properties = self._variables("systemPropertyVariables")
        return [*map(self._expand, words), *(f"-D{name}={value}" for name, value in properties.items())]

    def environment(self) -> dict[str, str]:
        return self._variables("environmentVariables")

    def _variables(self, section: str) -> dict[str, str]:
        return {name: self._expand(value) for name, value in self._elements(f"{CONFIGURATION}{section}/*")}

    def _elements(self, path: str) -> Iterable[tuple[str, str]]:
        """Names and texts. The module's come last, and so override its parent's."""
        return ((found.tag.partition("}")[2], found.text or "") for pom in self._poms for found in pom.findall(path))

    def _expand(self, text: str) -> str:
        return re.sub(r"\$\{(.+?)}", lambda reference: self._expand(self._properties[reference[1]]), text)
