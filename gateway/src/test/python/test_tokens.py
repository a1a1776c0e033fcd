"""Calls that the stock client's own stubs can make, but its sessions do not."""

import contextlib
import queue
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from pyspark.sql.connect import proto
from pyspark.sql.connect.proto.base_pb2_grpc import SparkConnectServiceStub

SESSIONS = 64


@pytest.fixture
def channel(gateway):
    trust = grpc.ssl_channel_credentials((gateway.folder / "cert.pem").read_bytes())
    with grpc.secure_channel(f"localhost:{gateway.port}", trust) as opened:
        yield opened


def bearing(token):
    return [("authorization", f"Bearer {token}")]


def open_session(channel, token, session_id):
    request = proto.ConfigRequest(session_id=session_id)
    request.operation.get.keys.append("spark.sql.session.timeZone")
    SparkConnectServiceStub(channel).Config(request, metadata=bearing(token))


@pytest.mark.parametrize("sent_early", [0, 1])
def test_a_replaced_token_starts_nothing_on_a_call_that_was_open(gateway, channel, add_user, sent_early):
    """A call is carried out once its request has come and the client has ended its side."""
    token = add_user("replaced")
    request = proto.ExecutePlanRequest(session_id=str(uuid.uuid4()))
    request.plan.root.sql.query = f"SELECT 'replaced {sent_early}'"
    parts, sent = [request, None], queue.Queue()
    execute = channel.stream_stream("/spark.connect.SparkConnectService/ExecutePlan", type(request).SerializeToString)
    answers = execute(iter(sent.get, None), metadata=bearing(token))
    for part in parts[:sent_early]:
        sent.put(part)
    open_session(channel, token, request.session_id)

    add_user("replaced")
    for part in parts[sent_early:]:
        sent.put(part)
    with pytest.raises(grpc.RpcError, match="BAD_CREDENTIALS"):
        list(answers)


@pytest.mark.parametrize("last", ["SELECT count(*) FROM edges", "CALL add_user('accomplice')"])
def test_a_replaced_token_starts_nothing_in_a_request_that_is_under_way(gateway, add_user, last):
    """The script stands for a long analysis. It waits in `status` until its user's new token has begun that query."""
    name, begun = uuid.uuid4().hex, gateway.folder / uuid.uuid4().hex
    old = gateway.connect(add_user(name, ", 'operator'"))
    script = f"BEGIN CALL save('{begun}', ''); CALL status('new', 30000); {last}; END"
    with ThreadPoolExecutor() as threads:
        request = threads.submit(old.sql, script)
        while not begun.exists() and not request.done():
            time.sleep(0.02)
        gateway.connect(add_user(name, ", 'operator'")).sql("CALL run('SELECT 1', id => 'new')")
        assert "BAD_CREDENTIALS" in str(request.exception())
    done = [line["action"] for line in gateway.audit() if line["user"] == name and line["status"] == "complete"]
    assert done == ["run"]


def test_a_refusal_to_reattach_never_says_that_nothing_happened(channel, add_user):
    token, session_id = add_user("reattacher"), str(uuid.uuid4())
    stub = SparkConnectServiceStub(channel)
    request = proto.ExecutePlanRequest(session_id=session_id, operation_id=str(uuid.uuid4()))
    request.request_options.add().reattach_options.reattachable = True
    request.plan.command.sql_command.input.sql.query = "CREATE TABLE unanswered AS SELECT 1 AS n"
    list(stub.ExecutePlan(request, metadata=bearing(token)))
    add_user("reattacher")
    again = proto.ReattachExecuteRequest(session_id=session_id, operation_id=request.operation_id)
    with pytest.raises(grpc.RpcError) as refused:
        list(stub.ReattachExecute(again, metadata=bearing(token)))
    assert refused.value.details().startswith("[OUTCOME_UNKNOWN]") and "BAD_CREDENTIALS" in refused.value.details()


def test_asking_for_an_errors_details_opens_no_session_past_the_limit(channel, add_user):
    token = add_user("hoarder")
    ids = [str(uuid.uuid4()) for _ in range(SESSIONS + 1)]
    for session_id in ids:
        with contextlib.suppress(grpc.RpcError):
            request = proto.FetchErrorDetailsRequest(session_id=session_id)
            SparkConnectServiceStub(channel).FetchErrorDetails(request, metadata=bearing(token))
    open_session(channel, token, ids[0])
    with pytest.raises(grpc.RpcError, match="LIMIT_REACHED"):
        open_session(channel, token, ids[-1])


def test_the_sessions_of_ended_programs_make_room_for_new_ones(gateway, channel, add_user):
    token, staying = add_user("scripter"), str(uuid.uuid4())
    open_session(channel, token, staying)
    trust = grpc.ssl_channel_credentials((gateway.folder / "cert.pem").read_bytes())
    gone = [str(uuid.uuid4()) for _ in range(SESSIONS - 1)]
    with grpc.secure_channel(f"localhost:{gateway.port}", trust, [("grpc.use_local_subchannel_pool", 1)]) as ending:
        for session_id in gone:
            open_session(ending, token, session_id)

    def opens():
        with contextlib.suppress(grpc.RpcError):
            open_session(channel, token, str(uuid.uuid4()))
            return True

    deadline = time.monotonic() + 60
    while not opens():
        assert time.monotonic() < deadline, "the ended program's sessions still count"
    open_session(channel, token, staying)
    open_session(channel, token, gone[1])
    with pytest.raises(grpc.RpcError, match="SESSION_CLOSED"):
        open_session(channel, token, gone[0])


def test_a_revoked_users_sessions_do_not_count_against_the_next_of_that_name(channel, admin, add_user):
    for _ in range(2):
        token = add_user("namesake")
        for _ in range(SESSIONS):
            open_session(channel, token, str(uuid.uuid4()))
        with pytest.raises(grpc.RpcError, match="LIMIT_REACHED"):
            open_session(channel, token, str(uuid.uuid4()))
        admin.sql("CALL revoke_user('namesake')")


def test_requests_that_come_together_open_no_session_past_the_limit(channel, add_user):
    token = add_user("hasty")

    def opens(_):
        with contextlib.suppress(grpc.RpcError):
            open_session(channel, token, str(uuid.uuid4()))
            return True

    with ThreadPoolExecutor(2 * SESSIONS) as threads:
        assert list(threads.map(opens, range(2 * SESSIONS))).count(True) == SESSIONS


def test_a_session_that_is_released_under_an_open_call_is_still_its_users(gateway, channel, add_user):
    """Spark would open it again by itself, as nobody's, and without a look at the limit."""
    token = add_user("returner")
    request = proto.ExecutePlanRequest(session_id=str(uuid.uuid4()))
    request.plan.root.sql.query = "SELECT 'returned'"
    sent = queue.Queue()
    execute = channel.stream_stream("/spark.connect.SparkConnectService/ExecutePlan", type(request).SerializeToString)
    answers = execute(iter(sent.get, None), metadata=bearing(token))
    sent.put(request)
    while not any(line["user"] == "returner" for line in gateway.audit()):
        pass
    open_session(channel, token, request.session_id)
    release = proto.ReleaseSessionRequest(session_id=request.session_id, allow_reconnect=True)
    SparkConnectServiceStub(channel).ReleaseSession(release, metadata=bearing(token))

    sent.put(None)
    assert list(answers)
