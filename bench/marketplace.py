"""A night of 50 queries over a marketplace's tables, by a writer who had seen neither the engine nor the other nights."""

from pathlib import Path

FOLDER = Path(__file__).with_name("marketplace")


def draw(queries, seed):
    """The night's queries, as (name, SQL). They are fixed, so the seed does not matter."""
    for file in sorted(FOLDER.glob("queries/*/*.sql"))[:queries]:
        yield file.stem[3:], file.read_text()
