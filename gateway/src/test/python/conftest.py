"""Gateways, each a process of its own, for the stock Python client. testing/run says how to start one."""

import atexit
import datetime
import functools
import importlib
import json
import os
import pathlib
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from pyspark.sql import SparkSession
from pyspark.sql.connect.session import SparkSession as ConnectSession

ADMIN_TOKEN = "an-admin-token-for-tests"
SECRET = "a-cluster-secret-for-tests"
ACCOUNTS = 300

# A session that is collected waits for the client's pool of threads, and so deadlocks if one of those collects it.
ConnectSession.__del__ = lambda session: None


def free_port():
    """A socket that never listens keeps the port from other tests. A server that names the port can still use it."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    atexit.register(holder.close)
    return holder.getsockname()[1]


@functools.cache
def key_and_certificate():
    """All gateways have the same, since gRPC reads what it trusts only once."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "localhost")])
    now, day = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), critical=False)
        .sign(key, hashes.SHA256())
    )
    return key, certificate


def write_certificate(folder):
    key, certificate = key_and_certificate()
    pem = serialization.Encoding.PEM
    (folder / "cert.pem").write_bytes(certificate.public_bytes(pem))
    (folder / "key.pem").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


class Gateway:
    """A gateway that trusts every client as an operator."""

    def __init__(self, folder):
        self.folder = folder
        self.port, self.http_port = free_port(), free_port()
        self.process = None

    def settings(self):
        return f"""
            spark.master=local[4]
            spark.driver.host=127.0.0.1
            spark.ui.port=0
            spark.sql.shuffle.partitions=4
            spark.sql.planChangeValidation=true
            spark.hypercube.store={self.folder}/store
            spark.hypercube.gateway.port={self.port}
            spark.hypercube.gateway.httpPort={self.http_port}
            spark.hypercube.gateway.queries=16
            spark.hypercube.gateway.auditFile={self.folder}/audit.jsonl
            """

    def start(self):
        (self.folder / "gateway.properties").write_text(self.settings())
        self.process = subprocess.Popen(
            json.loads(os.environ["GATEWAY_COMMAND"]) + [self.folder / "gateway.properties"],
            env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"},
        )
        self.await_ready()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def await_ready(self):
        for _ in range(600):
            assert self.process.poll() is None, "the gateway has exited"
            try:
                return self.page("ready")
            except OSError:
                time.sleep(0.2)
        raise TimeoutError("the gateway is not ready")

    def page(self, name):
        return urllib.request.urlopen(f"http://127.0.0.1:{self.http_port}/{name}").read().decode()

    def connect(self):
        return SparkSession.builder.remote(f"sc://127.0.0.1:{self.port}").create()

    def audit(self):
        """Leaves out a line that is still being written."""
        return [json.loads(line) for line in (self.folder / "audit.jsonl").read_bytes().split(b"\n")[:-1]]


class SecureGateway(Gateway):
    def __init__(self, folder):
        super().__init__(folder)
        self.pages_port = free_port()
        write_certificate(folder)
        os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = str(folder / "cert.pem")
        (folder / "admin").write_text(ADMIN_TOKEN)

    def settings(self):
        return super().settings() + f"""
            spark.ssl.ui.port={self.pages_port}
            spark.authenticate.secret={SECRET}
            spark.hypercube.gateway.secure=true
            spark.hypercube.gateway.tls.certificate={self.folder}/cert.pem
            spark.hypercube.gateway.tls.key={self.folder}/key.pem
            spark.hypercube.gateway.adminTokenFile={self.folder}/admin
            """

    def connect(self, token, more=""):
        return SparkSession.builder.remote(f"sc://localhost:{self.port}/;use_ssl=true;token={token}{more}").create()


class ImpatientGateway(SecureGateway):
    def settings(self):
        return super().settings() + "spark.hypercube.gateway.workerWait=2s\nspark.ui.liveUpdate.period=0\n"


def running(kind):
    with tempfile.TemporaryDirectory() as folder:
        started = kind(pathlib.Path(folder))
        try:
            started.start()
            yield started
        finally:
            started.kill()


@pytest.fixture(scope="session")
def gateway():
    yield from running(SecureGateway)


@pytest.fixture(scope="module")
def own_gateway(gateway):
    """For tests that need every core, and no layout but their own. The client goes on trusting the shared one's file."""
    trusted = os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"]
    yield from running(ImpatientGateway)
    os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = trusted


@pytest.fixture(scope="session")
def open_gateway():
    """For tests that load tables of their own, or that kill the gateway and start it again."""
    yield from running(Gateway)


@pytest.fixture(scope="session")
def admin(gateway):
    """Loads `edges`, in which each account pays the next and the second before it: 3 * ACCOUNTS triangles."""
    edges = [(a, (a + step) % ACCOUNTS) for a in range(ACCOUNTS) for step in (1, -2)]
    (gateway.folder / "edges.csv").write_text("src,dst\n" + "".join(f"{a},{b}\n" for a, b in edges))
    session = gateway.connect(ADMIN_TOKEN)
    session.sql("CALL load(map('edges', array(:path)))", {"path": str(gateway.folder / "edges.csv")})
    return session


@pytest.fixture(scope="session")
def add_user(admin):
    return lambda name, more="": admin.sql(f"CALL add_user('{name}'{more})").first().token


@pytest.fixture(scope="session")
def ann(gateway, add_user):
    return gateway.connect(add_user("ann"))


@pytest.fixture(scope="session")
def dbapi(tmp_path_factory):
    """The client as pip installs it, for the tests in tools/."""
    folder, client = tmp_path_factory.mktemp("installed"), pathlib.Path(__file__).parents[4] / "packages/client"
    install = "-m pip install --quiet --disable-pip-version-check --no-deps --no-index --no-build-isolation --target"
    subprocess.run([sys.executable, *install.split(), folder, client], check=True)
    sys.path.insert(0, str(folder))
    return importlib.import_module("hypercube.dbapi")
