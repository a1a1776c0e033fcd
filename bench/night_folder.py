"""A night's folder, as `hypercube night` takes it: a folder for each analyst, with five queries in it."""

import re
import sys
from pathlib import Path

QUERIES_EACH = 5


def write(out, queries):
    """Writes the queries, which are pairs of a name and its SQL."""
    for number, (name, sql) in enumerate(queries):
        file = out / f"{result_path(number, name)}.sql"
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(sql)


def result_path(number, name):
    """Where a query's result lies within the night's output. night.json names the query so."""
    analyst, place = divmod(number, QUERIES_EACH)
    return f"analyst-{analyst:03}/{place}-{name}"


def read(folder):
    """The queries below the folder: each one's SQL, by the path that its result has within a night's output."""
    return {file.relative_to(folder).with_suffix(""): file.read_text() for file in sorted(folder.rglob("*.sql"))}


def listed_in(file: str) -> list[tuple[str, str]]:
    """The queries of a file in this folder, as (name, SQL). Each follows a comment with its name."""
    return re.findall(r"^-- (\S+)\n([^;]+);", Path(__file__).with_name(file).read_text(), re.MULTILINE)


def main(draw, usage):
    """The command line of a workload: OUT [QUERIES=2000] [SEED=1]."""

    def run(out, queries=2000, seed=1):
        write(Path(out), draw(int(queries), int(seed)))

    if not 2 <= len(sys.argv) <= 4:
        sys.exit(usage)
    run(*sys.argv[1:])
