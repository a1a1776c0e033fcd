"""What this process's clients show to a secure cluster. Until `use` is called, they show nothing."""

import hmac
import os

_secrets = None


def use(secrets):
    """`secrets` is the folder that `cluster keys` has made. gRPC reads what it trusts once, so a run has one cluster."""
    global _secrets
    _secrets = secrets
    os.environ["GRPC_DEFAULT_SSL_ROOTS_FILE_PATH"] = str(secrets / "gateway.crt")
    os.environ["HYPERCUBE_TOKEN"] = _read("operator.token")


def stock_url(gateway):
    return f"sc://{gateway}" + (f"/;use_ssl=true;token={_read('operator.token')}" if _secrets else "")


def command_line_url(gateways):
    return f"sc://{','.join(gateways)}" + (f"/;ca={_secrets / 'gateway.crt'}" if _secrets else "")


def hdfs_web_headers():
    return {"User-Agent": hmac.digest(_read("cluster.secret").encode(), b"hdfs-web", "sha256").hex()} if _secrets else {}


def hadoop_variables():
    """As docs/security.md gives them for Hadoop's own tools."""
    return [f"HADOOP_USER_NAME={_read('hdfs.password')}", "HADOOP_PROXY_USER=operator"] if _secrets else []


def _read(name):
    return (_secrets / name).read_text().strip()
