"""Which of the engine's paths the layered queries have taken, by their reports, and how often under a fault."""

import workload
from checker import answers, estimates


def says(words):
    return lambda name, report: words in str(report)


def remarks(report):
    return {scan["remark"] for scan in report["scans"]}


def passes_a_union(name, report):
    return name == "rails" and remarks(report) == {"thinned by keys and bounds"}


def looks_up(name, report):
    return name == "habits" and remarks(report) == {"thinned by keys and bounds", "looked up by key"}


def counts_a_quorum(name, report):
    """Nothing else could thin the only scan."""
    return name == "bursts" and any(2 * scan["rows"] < scan["filtered_rows"] for scan in report["scans"])


def groups_in_place(name, report):
    """An exchange would move nearly all the rows that are grouped."""
    return name == "totals" and report["scans"] and 2 * report["other_rows"] < report["scans"][0]["rows"]


def has_table(name, report):
    return any(scan["table"].startswith("computed") for scan in report["scans"])


def lost_its_table(name, report):
    return has_table(name, report) and "The layout was lost" in str(report)


STAYING = ("stays where it is", "probes the others")
PATHS = {
    "reduced through a union": passes_a_union,
    "reduced through windows and lookups": looks_up,
    "had a temporary table": has_table,
    "    and lost the layout": lost_its_table,
    "left its largest input in place": lambda name, report: any(words in str(report) for words in STAYING),
    "had its groups and windows in place": groups_in_place,
    "had a quorum counted in the shards": counts_a_quorum,
}
MAPPED = "read a layout in mapped files"


def runs(history):
    """By the folder of its result, when each query began and ended, and whether it asked for a mapped layout."""
    results, nights = history.folder / "results", answers.nights(history)
    for query in history.of("query"):
        yield results / query.id, (query.began, query.ended, False)
    for label, began, ended, _ in estimates.night_runs(history):
        yield results / label, (began, ended, "layoutMemory" in nights[label.partition("/")[0]][0].sent)


def print_taken(histories, results):
    """A copy repeats the report of its original, and is not counted."""
    known = {folder: (history, *run) for history in histories for folder, run in runs(history)}
    struck = {path: [] for path in (*PATHS, MAPPED)}
    for one in results:
        if one.name in workload.LAYERED and one.report and "copied_from" not in one.report and one.folder in known:
            history, began, ended, is_mapped = known[one.folder]
            taken = [path for path, test in PATHS.items() if test(one.name.partition("-")[0], one.report)]
            for path in taken + [MAPPED] * bool(is_mapped and one.report["scans"]):
                struck[path].append(any(fault.evidence and began <= fault.struck <= ended for fault in history.faults))
    if any(struck.values()):
        print(f"\n{'A layered query':40}{'results':>8}{'struck while it ran':>21}")
        for path, ones in struck.items():
            print(f"{path:40}{len(ones):8}{sum(ones):21}")
        print()
