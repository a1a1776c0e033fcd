"""The promises about rows shuffled and their estimate.

A query has one block of inner joins or several. Each block has an estimate of its own, which must be told before that
block's rows move, and which binds that block. The query has one figure, which is told before any of its rows move
and never changes. It is the sum of its blocks' estimates, or else says that it is a bound.
"""

import collections
import dataclasses
import re

import workload
from checker.answers import nights, published_report

LIMIT = 1.5
CALM_LIMIT = 1.1
MOVING = ("shuffling", "joining")

# The lines of the command line's standard error that matter here.
BLOCK_LINE = re.compile(r"Estimate: (\d[\d,]*) rows shuffled\b")
TOTAL_LINE = re.compile(r"Estimate in all: (?:at most )?(\d[\d,]*) rows shuffled\b")
MOVING_LINE = re.compile(rf" *\d+% (?:{'|'.join(MOVING)})\b")
FAILOVER_LINE = re.compile(r"Lost the gateway\b")
RESTART_LINE = re.compile(r"Run \d+ failed, and the next has a new estimate: (.*)")


@dataclasses.dataclass
class Printout:
    """What the command line printed about one attempt at a query. Each gateway or run is another attempt.

    `blocks` has each block's estimate with the time at which it was printed. `total` is the figure that binds: the one
    block's estimate, or else a total that was printed once, before any block's.
    """

    blocks: list = dataclasses.field(default_factory=list)
    total: int = None
    began_with_a_total: bool = False
    moved_unannounced: bool = False


def printouts(query):
    attempts = [Printout()]
    for printed_at, line in query.reply.get("printed", []):
        attempt = attempts[-1]
        if FAILOVER_LINE.match(line) or RESTART_LINE.match(line):
            attempts.append(Printout())
        elif found := BLOCK_LINE.match(line):
            attempt.blocks.append((figure(found), printed_at))
            if not attempt.began_with_a_total:
                attempt.total = figure(found) if len(attempt.blocks) == 1 else None
        elif found := TOTAL_LINE.match(line):
            is_first = not attempt.blocks and not attempt.began_with_a_total
            attempt.total = figure(found) if is_first else None
            attempt.began_with_a_total |= is_first
        elif MOVING_LINE.match(line) and not attempt.blocks:
            attempt.moved_unannounced = True
    return attempts


def figure(found):
    return int(found[1].replace(",", ""))


def binding_printout(query):
    """The last with an estimate. A later attempt prints none if it finds that the result was published already."""
    return next((attempt for attempt in reversed(printouts(query)) if attempt.blocks), Printout())


def block_estimates(report):
    return [block["estimated_rows"] for block in report["blocks"]]


def has_join(name):
    return name != "contents" and workload.outline(name).blocks > 0


def joins_only_tables(name):
    """Its estimate must be exact, and may not be a bound."""
    return name in (*workload.QUERIES, *workload.SELECTIVE, "union") and not workload.outline(name).left_to_spark


def reported_joins(history):
    """Each complete query that has a join, with its report."""
    for query in history.of("query"):
        if query.complete and query.reply.get("report") and has_join(query.sent["name"]):
            yield query, query.reply["report"]


def night_runs(history):
    """Each run of each good query of each night, once, as (label, began, ended, its fields).

    At a URL, a run may find the result that an earlier run has published unseen. If the night takes that, nothing failed.
    """
    for name, starts in nights(history).items():
        summary = next((start.reply["summary"] for start in reversed(starts) if start.reply.get("summary")), {})
        for query in summary.get("queries", []):
            for run in query.get("runs", []) if query.get("analyst") != workload.UNRULY_ANALYST else []:
                found_result = (run.get("error") or {}).get("code") == "OUTPUT_EXISTS"
                if found_result and starts[0].sent.get("url") and query["status"] == "complete":
                    run = run | {"error": None}
                began = run["started_epoch_millis"] / 1000
                yield f"{name}/{query['name']}", began, began + (run.get("seconds") or 0), run


def ledgers(history):
    """Every count of shuffled rows that a client was given, also for a query that failed, as (label, began, ended, rows, estimate)."""
    for query in history.of("query"):
        report = query.reply.get("ledger") or query.reply.get("report") or {}
        if report.get("shuffled_rows"):
            rows, when = report["shuffled_rows"], (query.began, query.ended)
            yield str(query), *when, rows, report["estimated_rows"]
            if (printed := binding_printout(query).total) is not None:
                yield f"{query}, by what it printed,", *when, rows, printed
            for number, (ledger, estimate) in enumerate(zip(report["ledgers"], block_estimates(report)), 1):
                yield f"block {number} of {query}", *when, ledger["shuffled_rows"], estimate
    for label, began, ended, run in night_runs(history):
        if run.get("shuffled_rows"):
            yield label, began, ended, run["shuffled_rows"], run["estimated_rows"]
            # A bound may be far above what moves. Only the run that published has left its blocks' estimates.
            report = published_report(history.folder / "results" / label) or {}
            is_all_in_blocks = report.get("is_bound") and label.rpartition("/")[2] not in workload.GRAPH
            if is_all_in_blocks and not run.get("error") and report["shuffled_rows"] == run["shuffled_rows"]:
                yield f"the blocks of {label}", began, ended, run["shuffled_rows"], sum(block_estimates(report))


def shuffled_rows_stay_within_the_estimate(case):
    for label, began, ended, rows, estimate in ledgers(case.history):
        faults = case.history.faults_between(began, ended)
        if rows > (LIMIT if faults else CALM_LIMIT) * estimate:
            yield f"{label} shuffled {rows} rows against an estimate of {estimate}, during {list(map(str, faults))}"


def the_estimate_comes_first(case):
    for query in case.history.of("query"):
        seen = query.reply.get("seen", [])
        if query.sent["name"] != "contents" and any(phase in MOVING and not (told and told["blocks"]) for phase, told in seen):
            yield f"{query} moved rows before it had an estimate: {seen}"
        if query.sent["name"] != "contents" and any(attempt.moved_unannounced for attempt in printouts(query)):
            yield f"{query} moved rows before it printed an estimate: {query.reply['notes'][:500]!r}"
    for query, report in reported_joins(case.history):
        if query.client != "pyspark" and not case.history.faults_between(query.began, query.ended):
            yield from printed_too_late(query, report)


def printed_too_late(query, report):
    """Progress is printed only now and then, so this goes by the clock: a block's join must fit between the printing
    of its estimate and the reply. Under a fault a gateway may not wait for its client (docs/reference/sql.md)."""
    join_millis = [ledger["phase_millis"].get("join", 0) for ledger in report["ledgers"]]
    # Blocks with equal estimates are paired so that the longest join gets the earliest printing.
    joins = sorted(zip(block_estimates(report), join_millis), key=lambda join: (join[0], -join[1]))
    for (rows, printed_at), (_, millis) in zip(sorted(binding_printout(query).blocks), joins):
        if millis / 1000 > (left := query.ended - printed_at):
            yield f"{query} printed the estimate {rows} only {left:.3f} s before its end, and joined for {millis} ms"


def the_estimate_that_is_told_is_the_one_that_binds(case):
    """A stock client may send its query again after a fault, unseen, so its statuses count only without one."""
    for query, report in reported_joins(case.history):
        blocks = collections.Counter(block_estimates(report))
        reported = f"and then reported {report['estimated_rows']} for the blocks {block_estimates(report)}"
        if query.client != "pyspark":
            printout = binding_printout(query)
            printed = [rows for rows, _ in printout.blocks]
            if collections.Counter(printed) != blocks or printout.total != report["estimated_rows"]:
                yield f"{query} printed {printout.total} for the blocks {printed}, {reported}"
        elif not case.history.faults_between(query.began, query.ended):
            for told in (told for _, told in query.reply.get("seen", []) if told):
                so_far = collections.Counter(told["blocks"])
                holds = so_far <= blocks if report["is_bound"] else so_far == blocks
                holds &= told.get("after_joins", 0) == report.get("most_rows_after_joins", 0)
                if not holds or not told["whole"] or told["rows"] != report["estimated_rows"]:
                    yield f"{query} announced {told}, {reported}"


def explain_gives_the_querys_estimate(case):
    """Both were asked for the same version and workers, and without a reduction."""
    for query, report in reported_joins(case.history):
        if query.reply.get("explained", report["estimated_rows"]) != report["estimated_rows"]:
            yield f"{query} estimated {report['estimated_rows']} rows, and explain {query.reply['explained']}"


def each_block_is_one_counted_round(case):
    """No inner join is left to Spark, and none is left out of the estimate or of the ledger."""
    settings = case.history.folder / "cluster.conf"
    is_magnified = settings.exists() and "spark.hypercube.magnify" in settings.read_text()
    for answer in case.answers:
        if answer.name in ("contents", *workload.GRAPH) or not answer.report:
            continue
        report, expected = answer.report, workload.outline(answer.name, is_magnified)
        estimates, shuffled = block_estimates(report), [ledger["shuffled_rows"] for ledger in report["ledgers"]]
        left_to_spark = tuple(sorted(join.partition(" JOIN")[0] for join in report["fallbacks"]))
        if (found := workload.Outline(len(estimates), report["shuffle_rounds"], left_to_spark)) != expected:
            yield f"{answer.label} ran as {found}, not as {expected}: {report['fallbacks']}"
        beyond = report["estimated_rows"] - sum(estimates)
        if report["left_out"] or beyond < 0 or beyond and not report["is_bound"]:
            yield f"{answer.label} estimated {report['estimated_rows']} for {estimates}, without {report['left_out']}"
        if report["is_bound"] and joins_only_tables(answer.name):
            yield f"{answer.label} gave a bound of {report['estimated_rows']}, where {estimates} were known"
        if len(shuffled) != len(estimates) or not all(shuffled) or sum(shuffled) != report["shuffled_rows"]:
            yield f"{answer.label} counted {report['shuffled_rows']} rows, and {shuffled} for the blocks {estimates}"


def one_bound_covers_a_graphs_rounds(case):
    """Its rows are held against the bound like any others. A stock client sees that bound while the query runs."""
    for answer in case.answers:
        if answer.name in workload.GRAPH and (report := answer.report):
            if report["shuffle_rounds"] > report["most_graph_rounds"] or report["blocks"] or report["left_out"]:
                yield f"{answer.label} took {report['shuffle_rounds']} rounds of {report['most_graph_rounds']}: {report}"
            elif bool(report["shuffle_rounds"]) != bool(report["shuffled_rows"]):
                yield f"{answer.label} counted {report['shuffled_rows']} rows in {report['shuffle_rounds']} rounds"


CHECKS = (
    shuffled_rows_stay_within_the_estimate,
    the_estimate_comes_first,
    the_estimate_that_is_told_is_the_one_that_binds,
    explain_gives_the_querys_estimate,
    each_block_is_one_counted_round,
    one_bound_covers_a_graphs_rounds,
)
