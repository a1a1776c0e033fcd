"""The operating system's tools, and the test of whether a fault struck."""

import os
import subprocess
import time
from pathlib import Path


class Missed(Exception):
    """The fault left no trace, and so does not count."""


def run(*words, stdin=None):
    done = subprocess.run([str(word) for word in words], input=stdin, capture_output=True, text=True)
    if done.returncode:
        raise OSError(f"{' '.join(map(str, words))}: {done.stderr.strip()}")
    return done.stdout


def files(folder, pattern):
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names if Path(name).match(pattern)]


def observe(trace, what, seconds=10):
    """Waits for `trace` to return something true, and returns that."""
    deadline = time.time() + seconds
    while not (found := trace()):
        if time.time() > deadline:
            raise Missed(what)
        time.sleep(0.05)
    return found
