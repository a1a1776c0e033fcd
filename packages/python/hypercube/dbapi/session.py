"""One session at a gateway. It gives a statement's whole answer or a coded error."""

import atexit
import contextlib
import logging
import re
import threading
import uuid
from dataclasses import dataclass, field
from typing import NoReturn

import grpc
import pyarrow
from pyspark.sql.connect import proto
from pyspark.sql.connect.client import SparkConnectClient
from pyspark.sql.connect.client.retries import DefaultPolicy
from pyspark.sql.pandas.types import from_arrow_schema

from hypercube.dbapi import statements
from hypercube.dbapi.address import CODE_HEADER, GatewayChannel
from hypercube.dbapi.errors import Error, OperationalError, coded
from hypercube.dbapi.result import Result

# A broken connection is taken up again for about 10 s. PySpark would try for ten minutes.
RECONNECTION = DefaultPolicy(max_retries=8, initial_backoff=50, backoff_multiplier=2, max_backoff=3000, jitter=100)
CANCEL_INTERVAL_SECONDS = 0.2

# A gateway gives a change the id of its operation as its key, unless a tag that begins so names another.
KEY_TAG = "hypercube-key:"
# With this one, it refuses a statement that would take effect again despite its key.
REPEAT_TAG = "hypercube-repeat"
# Followed by the id of a failed run, this one has a query read that run's version, and report it.
AFTER_TAG = "hypercube-after:"

LOSSES_OF_WORKERS = ("SLACK_EXHAUSTED", "WORKERS_LOST")
MOST_RUNS_AFTER_LOSSES = 6

LOG = logging.getLogger("hypercube")


@dataclass(frozen=True)
class Execution:
    """One statement with all its attempts, which another thread may cancel."""

    tag: str = field(default_factory=lambda: uuid.uuid4().hex)
    ended: threading.Event = field(default_factory=threading.Event)


@dataclass
class _Attempt:
    """`command` and `query` are the ids of its operations: Spark carries a command out, and runs a query on request."""

    key: str | None
    number: int = 1
    loss: Error | None = None
    earlier_query: str | None = None
    is_query: bool = False
    command: str = field(default_factory=lambda: str(uuid.uuid4()))
    query: str = field(default_factory=lambda: str(uuid.uuid4()))

    def after(self, loss: Error) -> "_Attempt":
        if self.is_query:
            return _Attempt(self.key, self.number + 1, loss, earlier_query=self.query)
        return _Attempt(self.key or self.command, self.number + 1, loss)

    def tags(self) -> list[str]:
        keyed = [KEY_TAG + self.key, REPEAT_TAG] if self.key else []
        return [*keyed, AFTER_TAG + self.earlier_query] if self.earlier_query else keyed


class Session:
    def __init__(self, channel: GatewayChannel) -> None:
        """Makes a first request, so that all later ones name the server's session, and fail at any other gateway."""
        self._client = _Client(channel)
        self._client.set_retry_policies([])
        try:
            self._command(proto.Relation(sql=proto.SQL(query="CALL whoami()")), str(uuid.uuid4()))
        except Exception as failure:
            self._client.close()
            raise _error_of(failure, key=None) from None
        self._client.set_retry_policies([RECONNECTION])

    def run(self, statement: proto.Relation, execution: Execution, key: str | None) -> Result:
        """If workers are lost under it, a query starts again on the same version, and a change under the same key."""
        attempt = _Attempt(key)
        while True:
            try:
                return self._run_once(statement, execution, attempt)
            except Error as error:
                if attempt.loss and attempt.key and error.code == "BAD_OPTION":  # No key can repeat this statement.
                    raise attempt.loss from None
                if error.code not in LOSSES_OF_WORKERS or attempt.number == MOST_RUNS_AFTER_LOSSES:
                    raise
                LOG.warning("Run %d failed, and the next has a new estimate: %s", attempt.number, error)
                attempt = attempt.after(error)

    def _run_once(self, statement: proto.Relation, execution: Execution, attempt: _Attempt) -> Result:
        may_change = not statements.only_reads(statement.sql.query)
        tags = [execution.tag, *attempt.tags()]
        for tag in tags:
            self._client.add_tag(tag)
        try:
            is_query = statements.is_query(statement.sql.query)
            answer = statement if is_query else self._command(statement, attempt.command)
            if answer.HasField("local_relation"):
                table = pyarrow.ipc.open_stream(answer.local_relation.data).read_all()
                return Result(table, from_arrow_schema(table.schema, prefer_timestamp_ntz=True), is_command=True)
            may_change, attempt.is_query = False, True
            request = self._client._execute_plan_request_with_metadata(attempt.query)
            request.plan.root.CopyFrom(answer)
            table, schema, *_ = self._client._execute_and_fetch(request, {})
            return Result(table, schema, is_command=False)
        except Exception as failure:
            raise _error_of(failure, (attempt.key or attempt.command) if may_change else None) from None
        finally:
            for tag in tags:
                self._client.remove_tag(tag)

    def cancel(self, execution: Execution) -> None:
        """Asks until the statement has ended, since the first request may reach the gateway before it."""
        with contextlib.suppress(grpc.RpcError):  # The statement then fails too, and says why.
            while not execution.ended.is_set():
                self._client.interrupt_tag(execution.tag)
                execution.ended.wait(CANCEL_INTERVAL_SECONDS)

    def close(self) -> None:
        """A gateway that cannot be told ends the session by itself later."""
        self._client.set_retry_policies([])
        with contextlib.suppress(Exception):
            self._client.release_session()
        self._client.close()

    def _command(self, statement: proto.Relation, operation: str) -> proto.Relation:
        """Spark carries a command out and answers with its rows. A query it only checks, and hands back."""
        request = self._client._execute_plan_request_with_metadata(operation)
        request.plan.command.sql_command.input.CopyFrom(statement)
        *_, answers = self._client._execute_and_fetch(request, {})
        return answers["sql_command_result"]


class _Client(SparkConnectClient):
    def __init__(self, channel: GatewayChannel) -> None:
        super().__init__(channel)
        atexit.unregister(self._cleanup_ml_cache)  # It would keep every closed connection in memory.

    def close(self) -> None:
        """PySpark would also stop the threads by which all of this process's connections release their results."""
        self._channel.close()
        self._closed = True

    def _handle_rpc_error(self, rpc_error: grpc.RpcError) -> NoReturn:
        """PySpark would log the failure, and drop the trailer that has its code."""
        raise rpc_error


def _error_of(failure: Exception, key: str | None) -> Error:
    """:param key: None if the statement can have changed nothing"""
    code, reason, is_from_statement = _code_and_reason(failure)
    is_disconnected = code in ("GATEWAY_UNAVAILABLE", "BAD_CREDENTIALS", "OUTCOME_UNKNOWN")
    # A refusal of the call may be one of a second call, which only asked for the answer again.
    is_certain = (
        code not in ("GATEWAY_UNAVAILABLE", "CANCELLED") if is_from_statement else code in ("FORBIDDEN", "BAD_SQL")
    )
    if key and (not is_certain or code == "OUTCOME_UNKNOWN"):
        advice = f"The statement may have taken effect, or may yet. Repeat a change only by execute(..., key='{key}')."
        return OperationalError("OUTCOME_UNKNOWN", f"{advice} It ended with {code}: {reason}", is_disconnected, key)
    return coded("GATEWAY_UNAVAILABLE" if code == "OUTCOME_UNKNOWN" else code, reason, is_disconnected)


def _code_and_reason(failure: Exception) -> tuple[str, str, bool]:
    """Also tells whether the statement itself has failed, as opposed to the call that carried it."""
    if not isinstance(failure, grpc.RpcError):
        return "GATEWAY_UNAVAILABLE", f"The gateway's answer is lost or incomplete: {failure!r}", False
    reason = failure.details() or ""
    if code := dict(failure.trailing_metadata() or ()).get(CODE_HEADER):
        return code, reason, True
    if refusal := re.fullmatch(r"\[([A-Z_]+)\] (.*)", reason, re.DOTALL):
        return refusal[1], refusal[2], False
    if failure.code() == grpc.StatusCode.RESOURCE_EXHAUSTED:
        return "FAILED", reason, False
    if "CERTIFICATE_VERIFY_FAILED" in reason:
        return "BAD_CREDENTIALS", f"The gateway's certificate is not trusted, so give it as ?ca=FILE: {reason}", False
    return "GATEWAY_UNAVAILABLE", f"The gateway does not answer: {reason}", False
