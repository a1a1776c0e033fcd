"""Two ways to hear a test's own cluster: reading its packets, and listening where one of its daemons did."""

import collections
import contextlib
import socket
import socketserver
import struct
import threading
from collections.abc import Iterable, Iterator

IP_PACKETS = 0x0800
SO_RCVBUFFORCE = 33
POLL_SECONDS = 0.2
TIMEOUT_SECONDS = 60

Address = tuple[str, int]


@contextlib.contextmanager
def recording(network: str) -> Iterator[dict[tuple[Address, Address], bytearray]]:
    """What TCP carries to or from loopback addresses that start with `network`, by source and target. Needs root."""
    streams: dict[tuple[Address, Address], bytearray] = collections.defaultdict(bytearray)
    stopping = threading.Event()

    def keep(packet: bytes) -> None:
        hosts = socket.inet_ntoa(packet[12:16]), socket.inet_ntoa(packet[16:20])
        if packet[9] == socket.IPPROTO_TCP and any(host.startswith(network) for host in hosts):
            segment = packet[(packet[0] & 15) * 4 :]
            source, target = zip(hosts, struct.unpack_from(">HH", segment), strict=True)
            streams[source, target] += segment[(segment[12] >> 4) * 4 :]

    def listen() -> None:
        while not stopping.is_set():
            with contextlib.suppress(TimeoutError):
                keep(tap.recv(1 << 17))

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 27)
        tap.settimeout(POLL_SECONDS)
        tap.bind(("lo", IP_PACKETS))
        listener = threading.Thread(target=listen)
        listener.start()
        try:
            yield streams
        finally:
            stopping.set()
            listener.join()


@contextlib.contextmanager
def impersonating(host: str, ports: Iterable[int]) -> Iterator[dict[int, list[bytes]]]:
    """By port, the first thing that each caller has said."""
    heard: dict[int, list[bytes]] = {port: [] for port in ports}

    class Listener(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            self.request.settimeout(TIMEOUT_SECONDS)
            with contextlib.suppress(OSError):
                if words := self.request.recv(1 << 16):
                    heard[self.request.getsockname()[1]].append(words)

    with contextlib.ExitStack() as stack:
        for port in heard:
            listener = stack.enter_context(Listener((host, port), Handler))
            threading.Thread(target=listener.serve_forever, args=(POLL_SECONDS,)).start()
            stack.callback(listener.shutdown)
        yield heard


def replay(address: Address, words: bytes) -> bytes:
    """All that a server answers before it hangs up. One that goes on serving makes this time out."""
    answer = b""
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection, contextlib.suppress(ConnectionError):
        with contextlib.suppress(ConnectionError):  # It may answer and hang up before the end.
            connection.sendall(words)
        while more := connection.recv(1 << 16):
            answer += more
    return answer
