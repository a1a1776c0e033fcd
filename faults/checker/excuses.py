"""What a fault does not excuse, although the cluster is not yet whole again."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from checker import service
from history import Request

if TYPE_CHECKING:
    from checker.verdict import Case

# `./hypercube` repeats these at another gateway. Queries and nights have checks of their own.
REPEATED = ("load", "versions", "estimate")


def failed_requests(case: "Case") -> Iterator[Request]:
    return (label for _, label, _, _ in service.failures(case) if isinstance(label, Request))


def losing_one_machine_fails_no_command(case: "Case") -> Iterator[str]:
    for request in failed_requests(case):
        faults = service.cluster_faults(case, request.began, request.ended)
        if request.kind in REPEATED and "exit" in request.reply:
            if [fault.costs for fault in faults] in (["worker"], ["machine"]):
                yield f"{request} met only {faults[0]}: {service.reason(request)}"


def way_of(request: Request) -> tuple[str, str, str | None]:
    return request.kind, request.client, request.sent.get("gateway")


def what_serves_again_keeps_serving(case: "Case") -> Iterator[str]:
    """A fault that is undone excuses nothing once a request of the same kind has been served in the same way."""
    for request in failed_requests(case):
        if faults := service.cluster_faults(case, request.began, request.ended):
            undone = max(fault.healed for fault in faults)
            for other in case.history.requests:
                if other.complete and way_of(other) == way_of(request) and undone < other.began:
                    if other.ended < request.began:
                        yield f"{request} failed after {other.id} had been served: {service.reason(request)}"
                        break


CHECKS = (losing_one_machine_fails_no_command, what_serves_again_keeps_serving)
