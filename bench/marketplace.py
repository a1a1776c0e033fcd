#!/usr/bin/env python3
"""Writes a night over a marketplace's tables. Its writer had seen neither the engine nor the other nights.

    marketplace.py OUT [QUERIES] [SEED]

There are 50 fixed queries, so it writes no more than that, and the seed does not matter.
"""

from collections.abc import Iterator
from pathlib import Path

import night_folder

FOLDER = Path(__file__).with_name("marketplace")


def draw(queries: int, seed: int) -> Iterator[tuple[str, str]]:
    """The night's queries, as (name, SQL)."""
    for file in sorted(FOLDER.glob("queries/*/*.sql"))[:queries]:
        yield file.stem[3:], file.read_text()


if __name__ == "__main__":
    night_folder.main(draw, __doc__)
