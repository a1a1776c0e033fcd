"""Layered nights whose layouts are all in mapped files, and a disk that damages those. Importing this adds that fault."""

import contextlib
import itertools
import os

import layered
from catalogue import fault, flip
from lab.system import files, observe

KINDS = ("corrupt_layout",)
# From a lone byte, which a sampled check would miss, to enough for every query to meet one.
WRONG_BYTES = (1, 16, 256)


class MappedTraffic(layered.LayeredTraffic):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._styles = itertools.cycle([style | layered.MAPPED for style in layered.STYLES])


def mapped_files(scene):
    """The scratch files that the machine's executors have mapped into memory."""
    maps = ""
    for pid in scene.cluster.executors(scene.machine.name):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/maps") as listing:
            maps += listing.read()
    return [path for path in files(scene.machine.disk.path / "worker", "temp_*") if str(path) in maps]


@fault(weight=0, lingers=False)
def corrupt_layout(scene):
    """The damage is never undone."""
    count = scene.dice.choice(WRONG_BYTES)

    def spoil():
        spoilt = 0
        for path in mapped_files(scene):
            with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
                for _ in range(count):
                    flip(file.fileno(), scene.dice.random())
                spoilt += os.fstat(file.fileno()).st_size > 0
        return spoilt

    yield scene.blow(f"{observe(spoil, 'no layout was in files', 60)} files have {count} wrong bytes each", "worker")
