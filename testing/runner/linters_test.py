import subprocess

import pytest

from runner import linters
from runner.project import ROOT


def test_only_new_files_are_linted_and_scripts_are_among_them():
    files = linters.files_to_lint([ROOT / "testing"])
    assert ROOT / "testing/runner/linters_test.py" in files and ROOT / "testing/run" in files
    assert ROOT / "testing/python/known_issue.py" not in files


@pytest.mark.parametrize("field, passes", [("java.util.List<String> names;", True), ("java.util.List raw;", False)])
def test_a_warning_of_javac_is_a_finding(tmp_path, field, passes):
    source = tmp_path / "Example.java"
    source.write_text(f"class Example {{ {field} }}")
    (command,) = linters.javac("bench", [source], str(tmp_path))
    assert (subprocess.run(command).returncode == 0) == passes
