"""A TCP relay in front of a gateway, at which a test holds replies back and breaks connections."""

import contextlib
import math
import socket
import threading


class Relay:
    def __init__(self, port):
        self.target = ("127.0.0.1", port)
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.sockets = []
        self.allowance = math.inf
        self.holding, self.released = threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def hold_replies_after(self, size):
        self.allowance = size

    def cut(self):
        """Breaks the connections there are, with the replies that were held. New ones pass."""
        for end in list(self.sockets):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        self.released.set()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, sink in ((client, server), (server, client)):
                threading.Thread(target=self.pass_on, args=(source, sink, source is server), daemon=True).start()

    def pass_on(self, source, sink, are_replies):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                if are_replies:
                    self.allowance -= len(chunk)
                    if self.allowance < 0:
                        self.holding.set()
                        self.released.wait()
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
