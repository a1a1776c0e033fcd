"""SQLAlchemy's own suite for dialects passes. sqlalchemy_suite/ says what is left out, and why."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.timeout(3000)


def test_the_suite_passes(open_gateway, dbapi):
    """It needs a pytest of its own, since its plugin decides how tests are collected."""
    installed = {"PYTHONPATH": str(Path(dbapi.__file__).parents[2])}
    options = ["-q", "--tb=short", "-p", "no:cacheprovider", "--confcutdir=."]
    command = [sys.executable, "-m", "pytest", *options, f"--dburi=hypercube://127.0.0.1:{open_gateway.port}"]
    folder = Path(__file__).with_name("sqlalchemy_suite")
    done = subprocess.run(command, cwd=folder, env=os.environ | installed, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout[-20000:] + done.stderr
    assert int(re.search(r"(\d+) passed", done.stdout)[1]) > 380
