"""Shows that the recording client passes on the loss of a gateway, so that a request that hangs is the cluster's fault."""

import concurrent.futures
import threading
import time
import unittest

import grpc
from pyspark.errors.exceptions.connect import SparkConnectGrpcException
from pyspark.sql.connect import proto
from pyspark.sql.connect.proto import base_pb2_grpc

from clients.connect import FORWARDED_TO, Session, in_background

PATIENCE_SECONDS = 30


class ScriptedGateway(base_pb2_grpc.SparkConnectServiceServicer):
    """Keeps each execution waiting until `lost` is set, and then answers as a standby does that has taken over."""

    def __init__(self):
        self.executing, self.lost = threading.Event(), threading.Event()
        self.server = grpc.server(concurrent.futures.ThreadPoolExecutor(4))
        base_pb2_grpc.add_SparkConnectServiceServicer_to_server(self, self.server)
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def Config(self, request, context):
        pairs = [proto.KeyValue(key=key, value="-1") for key in request.operation.get.keys]
        return proto.ConfigResponse(session_id=request.session_id, pairs=pairs)

    def ExecutePlan(self, request, context):
        context.send_initial_metadata([(FORWARDED_TO, "active:15002")])
        self.executing.set()
        self.lost.wait()
        context.abort(grpc.StatusCode.UNAVAILABLE, "Lost the active gateway")

    def ReattachExecute(self, request, context):
        """This answer has a status and no headers, like a connection that is refused. It comes when the client waits."""
        time.sleep(0.5)
        context.abort(grpc.StatusCode.INTERNAL, "[INVALID_HANDLE.SESSION_CHANGED]")

    def ReleaseExecute(self, request, context):
        return proto.ReleaseExecuteResponse(session_id=request.session_id)


class LostGatewayTest(unittest.TestCase):
    def setUp(self):
        self.gateway = ScriptedGateway()
        self.addCleanup(self.gateway.server.stop, 0)
        self.addCleanup(self.gateway.lost.set)
        session = Session(self.gateway.address)
        self.reply = in_background(lambda: session.sql("SELECT 1"))
        self.assertTrue(self.gateway.executing.wait(PATIENCE_SECONDS))

    def test_a_forwarded_request_fails_when_its_standby_takes_over(self):
        self.gateway.lost.set()
        with self.assertRaisesRegex(SparkConnectGrpcException, "SESSION_CHANGED"):
            self.reply.result(PATIENCE_SECONDS)

    def test_a_request_fails_when_its_gateway_stops_listening(self):
        self.gateway.server.stop(0)
        with self.assertRaisesRegex(SparkConnectGrpcException, "UNAVAILABLE"):
            self.reply.result(PATIENCE_SECONDS)
