"""Speaks just enough of HDFS's protocols to learn whether a daemon would serve a caller who has no key."""

import contextlib
import http.client
import socket
import ssl
import struct

PROTOCOLS = [
    (8020, "org.apache.hadoop.hdfs.protocol.ClientProtocol"),
    (8020, "org.apache.hadoop.hdfs.server.protocol.DatanodeProtocol"),
    (8020, "org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol"),
    (8020, "org.apache.hadoop.ha.HAServiceProtocol"),
    (8019, "org.apache.hadoop.ha.ZKFCProtocol"),
    (8485, "org.apache.hadoop.hdfs.qjournal.protocol.QJournalProtocol"),
    (8485, "org.apache.hadoop.hdfs.qjournal.protocol.InterQJournalProtocol"),
    (9867, "org.apache.hadoop.hdfs.protocol.ClientDatanodeProtocol"),
    (9867, "org.apache.hadoop.hdfs.server.protocol.InterDatanodeProtocol"),
]
TLS_ALERT = b"\x15\x03\x03"
TIMEOUT_SECONDS = 60


def web_status(address, path, certificate=None):
    """Over TLS if it is given the server's certificate. It has no key of its own."""
    connection = http.client.HTTPConnection(*address, timeout=TIMEOUT_SECONDS)
    if certificate:
        tls = ssl.create_default_context(cafile=certificate)
        tls.check_hostname = False
        connection = http.client.HTTPSConnection(*address, timeout=TIMEOUT_SECONDS, context=tls)
    with contextlib.closing(connection):
        connection.request("GET", path)
        return connection.getresponse().status


def call(address, protocol, user):
    """The reply to a call of a method that does not exist. Only a caller who was let in is told so."""
    context = message(b"", message(user.encode()), protocol.encode())
    method = message(b"nothing", protocol.encode(), 1)
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection, connection.makefile("rb") as replies:
        connection.sendall(b"hrpc\x09\x00\x00" + packet(-3, context) + packet(0, method, b""))
        return replies.read(struct.unpack(">i", replies.read(4))[0])


def read_block(address, meta):
    """The first bytes with which a DataNode answers a read of the block that has this file of checksums."""
    pool = next(part for part in meta.parts if part.startswith("BP-"))
    _, block, generation = meta.stem.split("_")
    empty_token = message(b"", b"", b"", b"")
    header = message(message(message(pool.encode(), int(block), int(generation)), empty_token), b"stranger")
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection, connection.makefile("rb") as replies:
        connection.sendall(struct.pack(">hb", 28, 81) + delimited(message(header, 0, 1)))
        return replies.read(len(TLS_ALERT))


def packet(call_id, *messages):
    zigzag = (call_id << 1) ^ (call_id >> 31)
    body = b"".join(map(delimited, (message(2, 0, zigzag, bytes(16)), *messages)))
    return struct.pack(">i", len(body)) + body


def message(*fields):
    """A protocol buffer whose fields are numbered from 1, and are numbers or bytes."""
    return b"".join(
        varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + delimited(value)
        for number, value in enumerate(fields, 1)
    )


def delimited(data):
    return varint(len(data)) + data


def varint(number):
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)
