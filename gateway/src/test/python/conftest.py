"""One secure gateway, as a process of its own, for the stock Python client. PythonClientTest says how to start it."""

import datetime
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

ADMIN_TOKEN = "an-admin-token-for-tests"
SECRET = "a-cluster-secret-for-tests"
ACCOUNTS = 300


def pytest_sessionfinish(session):
    """The client's threads go on retrying the stopped gateway, and Python would wait for them at exit."""

    def leave():
        sys.stdout.flush()
        os._exit(int(session.exitstatus))

    session.config.add_cleanup(leave)


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def write_certificate(folder):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "localhost")])
    now, day = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), critical=False)
        .sign(key, hashes.SHA256())
    )
    pem = serialization.Encoding.PEM
    (folder / "cert.pem").write_bytes(certificate.public_bytes(pem))
    (folder / "key.pem").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


class Gateway:
    def __init__(self, folder):
        self.folder = folder
        self.port, self.http_port, self.pages_port = free_port(), free_port(), free_port()
        write_certificate(folder)
        os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = str(folder / "cert.pem")
        (folder / "admin").write_text(ADMIN_TOKEN)
        (folder / "gateway.properties").write_text(f"""
            spark.master=local[4]
            spark.driver.host=127.0.0.1
            spark.ui.port=0
            spark.ssl.ui.port={self.pages_port}
            spark.sql.shuffle.partitions=4
            spark.authenticate.secret={SECRET}
            spark.hypercube.store={folder}/store
            spark.hypercube.gateway.port={self.port}
            spark.hypercube.gateway.httpPort={self.http_port}
            spark.hypercube.gateway.secure=true
            spark.hypercube.gateway.queries=16
            spark.hypercube.gateway.tls.certificate={folder}/cert.pem
            spark.hypercube.gateway.tls.key={folder}/key.pem
            spark.hypercube.gateway.adminTokenFile={folder}/admin
            spark.hypercube.gateway.auditFile={folder}/audit.jsonl
            """)
        self.process = subprocess.Popen(
            json.loads(os.environ["GATEWAY_COMMAND"]) + [folder / "gateway.properties"],
            env=os.environ | {"SPARK_LOCAL_IP": "127.0.0.1"},
        )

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

    def connect(self, token, more=""):
        return SparkSession.builder.remote(f"sc://localhost:{self.port}/;use_ssl=true;token={token}{more}").create()

    def audit(self):
        return [json.loads(line) for line in (self.folder / "audit.jsonl").read_text().splitlines()]


@pytest.fixture(scope="session")
def gateway():
    with tempfile.TemporaryDirectory() as folder:
        started = Gateway(pathlib.Path(folder))
        try:
            started.await_ready()
            yield started
        finally:
            started.process.kill()
            started.process.wait()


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
