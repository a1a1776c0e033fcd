"""Killing and freezing whole machines: those of a local cluster by signal, and real ones by the user's commands."""

import os
import signal
import subprocess
import sys

SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
VICTIMS = ("worker", "namenode", "gateway")


def add_options(parser):
    parser.add_argument("--strike", metavar="COMMAND", help="with --connect: run as `COMMAND kill|freeze KIND [GATEWAY]`")
    parser.add_argument("--revive", metavar="COMMAND", help="with --connect: brings it back, and waits until it serves")


def choose(system, options, kind):
    """A machine that stores data and runs a worker, and also is the active NameNode's or a working gateway's."""
    if options.strike:
        return RealMachine(options, kind)
    if options.connect or not (options.machines or options.home):
        sys.exit("To lose a machine, give --machines, a cluster's --home, or --connect with --strike.")
    return LocalMachine(system, kind)


class RealMachine:
    def __init__(self, options, kind):
        self.options, self.kind = options, kind

    def strike(self, fault, gateway=None):
        subprocess.run(f"{self.options.strike} {fault} {self.kind} {gateway or ''}", shell=True, check=True)

    def revive(self):
        if self.options.revive:
            subprocess.run(self.options.revive, shell=True, check=True)


class LocalMachine:
    def __init__(self, system, kind):
        self.system, self.kind = system, kind
        self.processes = system.run("cluster", "status", "--wait")["processes"]
        self.name = None

    def strike(self, fault, gateway=None):
        """`gateway` is the address of the busiest, if that is known."""
        if self.kind == "worker":
            chosen = self.processes[-1]
        else:
            holders = [process for process in self.processes if process["role"] == self.kind]
            chosen = max(holders, key=lambda p: (p["leader"], p["address"] == (gateway or "").split(":")[0]))
        self.name = chosen["machine"]
        supervisor = next(p for p in self.processes if p["machine"] == self.name and p["role"] == "node")
        os.killpg(supervisor["pid"], SIGNALS[fault])

    def revive(self):
        if self.name:
            self.system.run("cluster", "stop", self.name)
            self.system.run("cluster", "up")
