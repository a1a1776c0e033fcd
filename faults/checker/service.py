"""The promises about when a request may fail, and how."""

import math

import workload
from checker.estimates import RESTART_LINE, night_runs


def reason(request):
    error = (request.reply.get("report") or {}).get("error")
    return f"{request.outcome}: {error or request.reply.get('notes', '')[-600:]}"


def cluster_faults(case, began, ended):
    return [fault for fault in case.history.faults_between(began, ended) if fault.costs != "client"]


def earlier_runs(request):
    """Why the command line started it again. That mends the request, and excuses no run."""
    return RESTART_LINE.findall(request.reply.get("notes", ""))


def failures(case):
    """Whatever the cluster did not complete, as (kind, label, reason, the faults at the time)."""
    for request in case.history.requests:
        is_own_fault = request.kind == "unruly" or request.kind == "night" and workload.did_all_that_can_be_done(request)
        if request.outcome not in ("complete", "killed", "hung") and not is_own_fault:
            yield request.kind, request, reason(request), cluster_faults(case, request.began, request.ended)
        for why in [] if is_own_fault else earlier_runs(request):
            yield request.kind, request, why, cluster_faults(case, request.began, request.ended)
    for label, began, ended, run in night_runs(case.history):
        faults = case.history.faults_between(began, ended if run.get("seconds") else math.inf)
        if run.get("error") and not any(fault.costs == "client" for fault in faults):
            yield "query", label, run["error"], faults


def nothing_fails_without_a_fault(case):
    for _, label, why, faults in failures(case):
        if not faults:
            yield f"{label}: {why}"


def losing_one_worker_fails_no_query(case):
    for kind, label, why, faults in failures(case):
        if kind == "query" and [fault.costs for fault in faults] == ["worker"]:
            yield f"{label} met only {faults[0]}: {why}"


def gateways_of(request):
    """The one that it was sent to, and the active one if that was a standby. Empty if that is not known."""
    return {request.sent.get("gateway"), *request.reply.get("forwarded_to", [])} - {None}


def failed_queries(case):
    """As (label, reason, its gateways if they are known, when it began, the faults at the time)."""
    for request in case.history.of("query"):
        last = [reason(request)] if request.outcome not in ("complete", "killed", "hung") else []
        for why in earlier_runs(request) + last:
            faults = cluster_faults(case, request.began, request.ended)
            yield request, why, gateways_of(request), request.began, faults
    for label, began, ended, run in night_runs(case.history):
        faults = case.history.faults_between(began, ended if run.get("seconds") else math.inf)
        if run.get("error"):
            yield label, run["error"], {run.get("gateway")} - {None}, began, faults


def spares(fault, gateways):
    """Whether the fault took one machine at most, and surely not that of one of the gateways."""
    if fault.costs != "machine":
        return fault.costs == "worker"
    return fault.gateways is not None and (gateways.isdisjoint(fault.gateways) if gateways else not fault.gateways)


def losing_another_machine_than_its_gateway_fails_no_query(case):
    """A fault that was undone before the query began is not a second one, even if the cluster was still mending."""
    for label, why, gateways, began, faults in failed_queries(case):
        met = [fault for fault in faults if fault.healed >= began]
        if faults and len(met) <= 1 and all(spares(fault, gateways) for fault in faults):
            yield f"{label} met only {(met or faults)[-1]}: {why}"


def the_command_line_outlives_its_gateway(case):
    """A gateway whose disk is full counts as lost."""
    for query in case.history.of("query"):
        if "exit" in query.reply and not query.complete:
            faults = cluster_faults(case, query.began, query.ended)
            met = [fault for fault in faults if fault.healed >= query.began]
            single = all(fault.costs != "more" for fault in faults)
            if single and [fault.costs for fault in met] == ["machine"]:
                yield f"{query} met only {met[0]}: {reason(query)}"


def a_broken_connection_is_never_a_plain_failure(case):
    """Exit code 1 says that nothing was published, which only a gateway can know. No fault excuses this."""
    for request in case.history.of("load", "query"):
        if request.reply.get("exit") == 1 and "grpc.Status" in reason(request):
            yield f"{request}: {reason(request)}"


def losing_one_machine_fails_no_night(case):
    for kind, label, why, faults in failures(case):
        if kind == "night" and len(faults) == 1 and faults[0].costs in ("worker", "machine"):
            yield f"{label} met only {faults[0]}: {why}"


def losing_one_rack_fails_no_night(case):
    """A night that fails no query ends complete. One of its runs may fail, since the night repeats it."""
    for kind, label, why, faults in failures(case):
        if kind == "night" and [fault.costs for fault in faults] == ["rack"]:
            yield f"{label} met only {faults[0]}: {why}"


def failures_are_reported_as_documented(case):
    for request in case.history.requests:
        if "exit" in request.reply:
            code, report = request.reply["exit"], request.reply["report"]
            if code not in {"load": (0, 1, 3, 4), "unruly": (0, 1, 2, 3)}.get(request.kind, (0, 1, 3)):
                yield f"{request} was good input, and ended with exit code {code}: {reason(request)}"
            elif request.kind == "estimate" and not code:
                if "estimated_rows" not in (report or {}):
                    yield f"{request} ended with exit code 0, and printed {report}"
            elif request.kind in ("detach", "cancel") and not code:
                if (report or {}).get("status") != {"detach": "running", "cancel": "failed"}[request.kind]:
                    yield f"{request} ended with exit code 0, and printed {report}"
            elif (
                not report
                or report.get("status") != ("failed" if code else "complete")
                or code
                and "error" not in report
            ):
                yield f"{request} ended with exit code {code}, and printed {report}"


def an_unruly_query_fails_for_its_own_reason(case):
    """Only a fault is a reason to try it again. A greedy query may have its answer, and no other can."""
    for request in case.history.of("unruly"):
        if request.complete and not request.sent["name"].startswith("greedy"):
            yield f"{request} has no answer, and was called complete"
        code = ((request.reply.get("report") or {}).get("error") or {}).get("code")
        if request.outcome == "refused" or code in ("WORKERS_LOST", "SLACK_EXHAUSTED"):
            if not cluster_faults(case, request.began, request.ended):
                yield f"{request} met no fault, and is to be tried again: {reason(request)}"
    for night in case.history.of("night"):
        for result in night.reply.get("published", ()):
            if result.startswith((f"{workload.UNRULY_ANALYST}/bad", f"{workload.UNRULY_ANALYST}/endless")):
                yield f"{night} published {result}, which has no answer"


def nothing_hangs(case):
    for request in case.history.requests:
        if request.outcome == "hung":
            yield f"{request} got no reply, during {list(map(str, cluster_faults(case, request.began, request.ended)))}"
    for fault in case.history.faults:
        if fault.recovered == math.inf:
            yield f"the cluster did not recover by itself from {fault}"


CHECKS = (
    nothing_fails_without_a_fault,
    losing_one_worker_fails_no_query,
    losing_another_machine_than_its_gateway_fails_no_query,
    the_command_line_outlives_its_gateway,
    a_broken_connection_is_never_a_plain_failure,
    losing_one_machine_fails_no_night,
    losing_one_rack_fails_no_night,
    failures_are_reported_as_documented,
    an_unruly_query_fails_for_its_own_reason,
    nothing_hangs,
)
