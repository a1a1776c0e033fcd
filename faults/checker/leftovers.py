"""The promises about what a run leaves on the machines. A record of real machines has no such inspection."""


def found(case, what):
    return [path for inspection in case.history.of("inspection") for path in inspection.reply[what]]


def scratch_files_go_with_their_query(case):
    if files := found(case, "scratch_files"):
        yield f"{len(files)} scratch files outlived every query, such as {files[:3]}"


def cores_go_with_their_query(case):
    for inspection in case.history.of("inspection"):
        if cores := inspection.reply.get("busy_cores"):
            yield f"the executors kept {cores:.2f} cores busy after every query had ended"


def no_fault_is_taken_for_a_crash(case):
    """No query may harm a gateway, and no fault lasts as long as a stall. So none may be accused, and none dumped."""
    for path in found(case, "crash_files"):
        yield f"a gateway was thought to have crashed or stalled: {path}"
    for request in case.history.requests:
        if any(code in str(request.reply) for code in ("QUERY_SUSPECTED", "QUERY_QUARANTINED")):
            yield f"{request} was accused of a crash"


CHECKS = (scratch_files_go_with_their_query, cores_go_with_their_query, no_fault_is_taken_for_a_crash)
