"""What a night is held against: DuckDB's time for its first 200 queries, and DuckDB's answers to 200 of them."""

import random
import sys
import tempfile
from pathlib import Path

import engine
import night_folder
import tables
from workloads import WORKLOADS

QUERIES = 200


def add_workload_options(parser):
    parser.add_argument("--workload", choices=WORKLOADS, default="varied", help="which night (default: varied)")
    parser.add_argument("--scale", type=int, default=6, help="size of the data that DuckDB makes (default: 6)")


def add_options(parser):
    add_workload_options(parser)
    parser.add_argument("--queries", type=int, default=QUERIES)
    parser.add_argument("--query-seed", type=int, help="another night over the same data (default: --seed)")


def query_seed(options):
    return options.seed if options.query_seed is None else options.query_seed


def write(options, folder, queries):
    """Writes the first queries of the night that the options name."""
    WORKLOADS[options.workload].write(folder, queries, query_seed(options))


def sample(folder, seed, most=QUERIES):
    """The queries whose answers are checked, as pairs of a result's path and SQL."""
    return some_of(list(night_folder.read(folder).items()), seed, most)


def some_of(items, seed, most):
    """A seed always draws the same."""
    return sorted(random.Random(seed).sample(items, min(most, len(items))))


def time_duckdb(answers, options):
    """How many queries DuckDB is timed on, and its seconds for all of them, one after another."""
    with tempfile.TemporaryDirectory() as folder:
        write(options, Path(folder), min(QUERIES, options.queries))
        queries = night_folder.read(Path(folder)).values()
    return len(queries), sum(answers.cost(sql).seconds for sql in queries)


def keep_answers(options):
    """Does all of DuckDB's work for a night ahead of it, and writes the night's queries."""
    answers = kept_answers(options)
    folder = options.work / f"{options.workload}-{options.queries}-{query_seed(options)}"
    write(options, folder, options.queries)
    print(f"The queries are in {folder}, and the answers go to {answers.folder}.")
    queries, seconds = time_duckdb(answers, options)
    print(f"DuckDB on {engine.cores()} cores, {queries} queries: {seconds:.1f} s")
    for _, sql in sample(folder, options.seed):
        answers.keep(sql)


def check_night(options):
    """Checks every result of a night whose answer is kept. Unless --partial, a missing one counts as wrong."""
    answers, queries = kept_answers(options), night_folder.read(options.queries)
    if options.partial:
        queries = {result: sql for result, sql in queries.items() if (options.out / result).exists()}
    known = {result: sql for result, sql in queries.items() if answers.has(sql)}
    if not known:
        sys.exit(f"{answers.folder} has no answer to a query in {options.queries}. Run `bench/run answers` first.")
    wrong = sum(not answers.check(sql, options.out / result) for result, sql in known.items())
    unchecked = f" {len(queries) - len(known)} more have no kept answer." if len(known) < len(queries) else ""
    if wrong:
        sys.exit(f"{wrong} of {len(known)} answers are wrong.{unchecked}")
    print(f"All {len(known)} answers match DuckDB.{unchecked}")


def kept_answers(options):
    from answers import KeptAnswers  # Needs DuckDB, which --no-check does without.

    return KeptAnswers(tables.of(options), options.duckdb_memory)
