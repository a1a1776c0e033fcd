"""The wires between the machines: loopback addresses, or a network namespace for each on one bridge."""

import contextlib
import json
import os
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence

from lab.system import observe, run

CLIENTS = "clients"
DISCARD_PORT = 9


class Loopback:
    def __init__(self, names):
        subnet = f"127.{200 + os.getpid() // 250 % 50}.{os.getpid() % 250}"
        self.addresses = {name: f"{subnet}.{place}" for place, name in enumerate(names, 1)}

    def inside(self, name):
        return []


class Bridge:
    """Needs a network and mount namespace that is this process's own, which becomes the clients' machine."""

    def __init__(self, names):
        self.addresses = {name: f"10.0.0.{place}" for place, name in enumerate(names, 1)} | {CLIENTS: "10.0.0.250"}
        os.makedirs("/run/netns", exist_ok=True)
        run("mount", "-t", "tmpfs", "none", "/run/netns")
        self._ip(CLIENTS, "link add switch address 02:00:00:00:00:01 up type bridge", "link set lo up")
        self._ip(CLIENTS, f"address add {self.addresses[CLIENTS]}/24 dev switch")
        for name in names:
            self._ip(CLIENTS, f"netns add {name}")
            self._ip(CLIENTS, f"link add {name} master switch up type veth peer eth0 netns {name}")
            self._ip(name, f"address add {self.addresses[name]}/24 dev eth0", "link set eth0 up", "link set lo up")

    def inside(self, name):
        return [] if name == CLIENTS else ["nsenter", f"--net=/run/netns/{name}"]

    def watching(self, links, match="", verdict=""):
        """Applies an nftables rule to each (sender, receiver). Yields a function that totals "packets" or "bytes"."""
        return self.watching_any(links, [match], verdict)

    @contextlib.contextmanager
    def watching_any(
        self, links: Sequence[tuple[str, str]], matches: Sequence[str], verdict: str
    ) -> Iterator[Callable[[str], int]]:
        """As `watching`, with a rule for each match."""
        table = f"fault{time.monotonic_ns()}"
        receivers = {receiver for _, receiver in links}
        for receiver in receivers:
            senders = ", ".join(self.addresses[sender] for sender, to in links if to == receiver)
            rules = "; ".join(f"ip saddr {{ {senders} }} {match} counter {verdict}" for match in matches)
            chain = f"chain arriving {{ type filter hook input priority 0; {rules}; }}"
            run(*self.inside(receiver), "nft", "-f", "-", stdin=f"table ip {table} {{\n{chain}\n}}\n")

        def total(unit):
            listings = (run(*self.inside(receiver), "nft", "list", "table", "ip", table) for receiver in receivers)
            return sum(int(count) for listing in listings for count in re.findall(rf"{unit} (\d+)", listing))

        try:
            yield total
        finally:
            for receiver in receivers:
                run(*self.inside(receiver), "nft", "delete", "table", "ip", table)

    def cut(self, links, ports=None):
        return self.watching(links, f"tcp dport {ports}" if ports else "", "drop")

    def lossy(self, links, percent):
        return self.watching(links, f"numgen random mod 100 < {percent}", "drop")

    def around(self, name):
        """Both directions of every link of the machine."""
        others = [other for other in self.addresses if other != name]
        return [(name, other) for other in others] + [(other, name) for other in others]

    @contextlib.contextmanager
    def throttled(self, name, megabits):
        """Yields a function that counts the packets held back."""
        shape = ["root", "tbf", "rate", f"{megabits}mbit", "burst", "64kb", "latency", "400ms"]
        run(*self.inside(name), "tc", "qdisc", "add", "dev", "eth0", *shape)
        try:
            yield lambda: json.loads(run(*self.inside(name), "tc", "-s", "-j", "qdisc", "show", "dev", "eth0"))[0][
                "overlimits"
            ]
        finally:
            run(*self.inside(name), "tc", "qdisc", "del", "dev", "eth0", "root")

    @contextlib.contextmanager
    def delayed(self, name, millis):
        """Sends the machine's traffic through VDE's wirefilter, which unlike netem needs nothing of the kernel."""
        self._ip(CLIENTS, "tuntap add near mode tap", "tuntap add far mode tap", "link add detour up type bridge")
        self._ip(CLIENTS, "link set near master detour up", "link set far master switch up")
        quiet = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as undo:
            undo.callback(
                self._ip,
                CLIENTS,
                f"link set {name} master switch",
                *(f"link del {link}" for link in ("near", "far", "detour")),
            )

            def start(*command):
                undo.callback(undo.enter_context(subprocess.Popen(command, **quiet)).kill)

            start("vde_switch", "--hub", "--tap", "near", "--sock", f"{folder}/hub")
            observe(lambda: os.path.exists(f"{folder}/hub/ctl"), "the hub did not start")
            start("wirefilter", "-v", f"{folder}/hub:tap://far", "-d", f"{millis}+{millis // 5}")
            self._ip(CLIENTS, f"link set {name} master detour")
            yield

    def round_trip_millis(self, name):
        with socket.socket() as probe:
            probe.settimeout(5)
            start = time.time()
            probe.connect_ex((self.addresses[name], DISCARD_PORT))
            return 1000 * (time.time() - start)

    def _ip(self, name, *commands):
        run(*self.inside(name), "ip", "-batch", "-", stdin="\n".join(commands) + "\n")
