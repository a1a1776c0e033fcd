"""A connection's URL, and the gRPC channel that it stands for."""

import os
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

import grpc
from pyspark.sql.connect.client import ChannelBuilder

from hypercube.dbapi.errors import InterfaceError

DEFAULT_PORT = 15002
FORM = "hypercube://[:TOKEN@]HOST[:PORT][/SCHEMA][?ca=FILE&standby=HOST:PORT]"

# Without pings, a client waits for ever for a machine that has lost power.
PINGS = [("grpc.keepalive_time_ms", 5000), ("grpc.http2.max_pings_without_data", 0)]

# A gateway answers this header with each failure's code, in a trailer of the same name.
CODE_HEADER = "hypercube-error-code"


@dataclass(frozen=True)
class Address:
    gateways: list[str]
    schema: str
    token: str | None = field(repr=False)
    certificates: bytes | None = field(repr=False)

    @staticmethod
    def of(url: str, token: str | None, ca: str | None) -> "Address":
        try:
            parts = urlsplit(url)
            options = parse_qs(parts.query, keep_blank_values=True)
            gateways = [_host_and_port(place) for place in (parts.netloc, *options.pop("standby", []))]
            ca = ca or options.get("ca", [""])[-1]
            if parts.scheme != "hypercube" or options.keys() - {"ca"} or parts.fragment or ";" in parts.path:
                raise ValueError
        except ValueError:
            # Neither the URL nor the parser's complaint is quoted, since they may hold the token.
            raise InterfaceError("BAD_OPTION", f"The URL must have the form {FORM}.") from None
        try:
            certificates = Path(ca).read_bytes() if ca else None
        except OSError as error:
            raise InterfaceError("BAD_OPTION", f"Cannot read the certificate {ca}: {error.strerror}.") from None
        token = token or unquote(parts.password or "") or os.environ.get("HYPERCUBE_TOKEN")
        return Address(gateways, unquote(parts.path.strip("/")), token.strip() if token else None, certificates)


class GatewayChannel(ChannelBuilder):
    """Uses TLS whenever there is a token or a certificate, so a token never travels in the clear."""

    def __init__(self, address: Address, gateway: str) -> None:
        super().__init__(PINGS, {self.PARAM_USER_AGENT: "hypercube-dbapi", CODE_HEADER: "wanted"})
        self._address, self._gateway = address, gateway

    @property
    def host(self) -> str:
        return self._gateway.rpartition(":")[0]

    def toChannel(self) -> grpc.Channel:
        if not self._address.token and not self._address.certificates:
            return self._insecure_channel(self._gateway)
        credentials = grpc.ssl_channel_credentials(self._address.certificates)
        if self._address.token:
            bearer = grpc.access_token_call_credentials(self._address.token)
            credentials = grpc.composite_channel_credentials(credentials, bearer)
        return self._secure_channel(self._gateway, credentials)


def _host_and_port(place: str) -> str:
    parts = urlsplit("//" + place)
    if not parts.hostname:
        raise ValueError
    host = f"[{parts.hostname}]" if ":" in parts.hostname else parts.hostname
    return f"{host}:{parts.port or DEFAULT_PORT}"
