"""Waits until a large run on this machine is halfway through its night, or has ended a step.

It exits with 0 when that has happened, with 1 if it cannot happen any more, and with 3 if its own time is over first.
"""

import argparse
import sys
import time
from pathlib import Path
from typing import Any

import large
import large_record

TRY_LATER = 3


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="the run's folder")
    parser.add_argument("event", choices=("halfway", *large.STEPS))
    parser.add_argument("--seconds", type=float, default=570, help="the longest wait (default: 570)")


def run(options: argparse.Namespace) -> None:
    deadline = time.monotonic() + options.seconds
    progress = "The run has not begun."
    while time.monotonic() < deadline:
        time.sleep(0.5)  # First, so that a command which was begun just now has cleared its predecessor's failure.
        if (options.folder / large_record.FILE).exists():
            facts = large_record.LargeRecord.at(options.folder).facts
            progress = f"{facts['complete']} of {facts['queries']} results are out. Seconds: {facts['step_seconds']}"
            if has_happened(options.event, facts):
                print(f"{options.event}: {progress}")
                return
    print(f"Not yet. {progress}")
    sys.exit(TRY_LATER)


def has_happened(event: str, facts: dict[str, Any]) -> bool:
    """Exits if the step has failed, or one without which the run stops."""
    if event == "halfway" and facts["step_seconds"].get("night") is not None:
        sys.exit(f"The night has ended already. {facts['failures'].get('night', '')}")
    if facts["step_seconds"].get(event) is not None and event not in facts["failures"]:
        return True
    for step in (event, "wait", *large.LOADING_STEPS):
        if facts["failures"].get(step, large_record.UNFINISHED) != large_record.UNFINISHED:
            sys.exit(f"The step {step} has failed: {facts['failures'][step]}")
    return event == "halfway" and "halfway_seconds" in facts
