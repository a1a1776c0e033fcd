"""What this process's clients show to a secure cluster. Until `use` is called, they show nothing."""

import hmac
import os
import ssl
import subprocess
import tempfile
import urllib.request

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


def open_hdfs_page(address):
    """`address` is a URL without its scheme."""
    handlers = [urllib.request.ProxyHandler({}), *([urllib.request.HTTPSHandler(context=_tls())] if _secrets else [])]
    return urllib.request.build_opener(*handlers).open(f"{'https' if _secrets else 'http'}://{address}")


def hadoop_settings(otherwise):
    """The folder that docs/operating/security.md puts on the class path of Hadoop's own tools."""
    return _secrets / "hadoop" if _secrets else otherwise


def _tls():
    """Python reads no PKCS12, so OpenSSL converts the cluster's key."""
    password = hmac.digest(_read("cluster.secret").encode(), b"tls", "sha256").hex()
    context = ssl.create_default_context(cafile=_secrets / "cluster.crt")
    context.check_hostname = False
    with tempfile.NamedTemporaryFile() as pem:
        convert = ["openssl", "pkcs12", "-in", _secrets / "cluster.p12", "-passin", "stdin", "-nodes", "-out", pem.name]
        subprocess.run(convert, input=password, text=True, check=True)
        context.load_cert_chain(pem.name)
    return context


def _read(name):
    return (_secrets / name).read_text().strip()
