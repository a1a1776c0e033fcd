"""A plugin for pytest. Spark's client goes on retrying a stopped gateway, and Python would wait for it at exit."""

import os
import sys

import pytest


def pytest_sessionfinish(session: pytest.Session) -> None:
    def leave() -> None:
        sys.stdout.flush()
        os._exit(int(session.exitstatus))

    session.config.add_cleanup(leave)
