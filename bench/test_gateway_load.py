"""The table of the gateway's load, and the counting of its messages."""

import os
import re
import socket

import gateway_load
from test_large import bench


def test_a_message_is_a_segment_with_data_between_the_chosen_processes():
    me = {os.getpid()}
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as client:
        with server.accept()[0] as served:
            for _ in range(3):
                client.sendall(b"?")
                served.sendall(served.recv(1))
                client.recv(1)
            connection = tuple("{}:{}".format(*end.getsockname()) for end in (client, served))
            assert gateway_load.segments_between(me, me)[connection] == 6
            assert gateway_load.segments_between(me, {os.getppid()}) == {}


def test_each_query_and_the_whole_night_get_their_tasks_cpu_time_and_messages(tmp_path):
    run = bench("gateway", "--scale", 1, "--queries", 2, "--machines", 3, "--warm-up", 1, "--work", tmp_path)
    assert run.returncode == 0, run.stdout + run.stderr
    assert "All 7 answers match DuckDB" in run.stdout
    lines = re.findall(r"^(analyst\d+/\S+|the whole night).*? +(\d+) +([\d.]+) +(\d+)$", run.stdout, re.MULTILINE)
    assert len(lines) == 3 and lines[-1][0] == "the whole night"
    assert all(float(figure) > 0 for _, *figures in lines for figure in figures), lines
