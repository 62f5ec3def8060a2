"""A local cluster, and blocking clients for its native, Redis and HTTP ports. Run from the root of a checkout."""

import argparse
import base64
import contextlib
import functools
import http.client
import json
import random
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

HOST = "127.0.0.1"
MIB = 1 << 20
HELLO, PING, FETCH_MAP, GET, SCAN, WRITE, COMPACT, ADMIN = range(1, 9)
FAILURE_REPLY = 7
CRC_TABLE = []
for table_index in range(256):
    for _ in range(8):
        table_index = table_index >> 1 ^ (0x82F63B78 if table_index & 1 else 0)
    CRC_TABLE.append(table_index)


def run_cli(*arguments, check=True, timeout_s=200):
    result = subprocess.run(["bin/causalkv", *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s)
    if check and result.returncode != 0:
        raise RuntimeError(f"bin/causalkv {arguments} exited with status {result.returncode}: {result.stderr}")
    return result


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.nodes = []

    def run_command(self, *arguments, **options):
        return run_cli(*arguments, "--directory", self.directory, **options)

    def refresh_nodes(self):
        self.nodes = json.loads(self.run_command("cluster", "status", "--json", check=False).stdout)["nodes"]
        return self

    def is_secure(self):
        return (self.directory / "security").exists()

    def run_security(self, *arguments, **options):
        return run_cli("security", *arguments, "--directory", self.directory / "security", **options)

    def read_password(self, user):
        return (self.directory / "security/passwords" / f"{user}.txt").read_text().strip()

    def create_tls_context(self):
        return ssl.create_default_context(cafile=self.directory / "security/node/ca.pem")

    def open_socket(self, port, timeout_s=20):
        plain = socket.create_connection((HOST, port), timeout_s)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self.create_tls_context().wrap_socket(plain, server_hostname=HOST) if self.is_secure() else plain

    def open_native(self, index, user="admin", **options):
        credentials = (user, self.read_password(user)) if self.is_secure() else ("", "")
        return NativeConnection(self.open_socket(self.nodes[index]["port"]), *credentials, **options)

    def open_redis(self, index, user="admin"):
        connection = RedisConnection(self.open_socket(self.nodes[index]["resp_port"]))
        if self.is_secure() and user:
            reply = connection.run_command("AUTH", user, self.read_password(user))
            if reply != "OK":
                raise RuntimeError(f"AUTH of user {user} failed: {reply}")
        return connection

    def fetch_http(self, index, path, user="admin", timeout_s=12):
        """Returns (status, body)."""
        port, headers = self.nodes[index]["http_port"], {}
        if self.is_secure():
            connection = http.client.HTTPSConnection(HOST, port, timeout=timeout_s, context=self.create_tls_context())
            if user:
                headers["Authorization"] = "Basic " + base64.b64encode(
                    f"{user}:{self.read_password(user)}".encode()).decode()
        else:
            connection = http.client.HTTPConnection(HOST, port, timeout=timeout_s)
        with contextlib.closing(connection):
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def fetch_metrics(self, index):
        lines = self.fetch_http(index, "/metrics")[1].splitlines()
        return {line.rsplit(" ", 1)[0].removeprefix("causalkv_"): float(line.rsplit(" ", 1)[1])
                for line in lines if not line.startswith("#")}

    def is_running(self, index):
        try:
            return str(self.directory) in Path(f"/proc/{self.nodes[index]['pid']}/cmdline").read_text()
        except (OSError, KeyError):
            return False

    def read_log(self, index):
        return Path(self.nodes[index]["log_file"]).read_text(errors="replace")

    def report_exits(self):
        """Prints the cause of each node's exit, and returns the indexes of those nodes."""
        indexes = [index for index in range(len(self.nodes)) if not self.is_running(index)]
        for index in indexes:
            lines = [line for line in self.read_log(index).splitlines()
                     if "OutOfMemory" in line or line.startswith("causalkv:")]
            print(f"node {index} has exited: {lines[-1][:300] if lines else 'no cause in its log'}", flush=True)
        return indexes


@contextlib.contextmanager
def open_cluster(base_port, *options, heap="192m", storage_memory="32m", topology="workloads/three-sites.yaml"):
    root = Path(tempfile.mkdtemp(prefix="causalkv-guards-"))
    cluster = Cluster(root / "cluster")
    try:
        cluster.run_command("cluster", "start", "--topology", topology, "--base-port", base_port, "--heap", heap,
                            "--storage-memory", storage_memory, *options)
        yield cluster.refresh_nodes()
    finally:
        cluster.run_command("cluster", "stop", check=False)
        shutil.rmtree(root, ignore_errors=True)


def run_reproduction(detect_violation, **option_defaults):
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--base-port", type=int, default=24000)
    parser.add_argument("--control", action="store_true", help="leaves the trigger out")
    for name, default in option_defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    arguments = parser.parse_args()
    try:
        is_violated = detect_violation(arguments)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("REPRODUCED" if is_violated else "not reproduced")
    sys.exit(1 if is_violated else 0)


class RedisError(str):
    """An error reply."""


def encode_command(arguments):
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        data = argument if isinstance(argument, bytes) else str(argument).encode()
        parts += [b"$%d\r\n" % len(data), data, b"\r\n"]
    return b"".join(parts)


class RedisConnection:
    def __init__(self, connected_socket):
        self.socket = connected_socket
        self.input = connected_socket.makefile("rb")

    def send_command(self, *arguments):
        self.socket.sendall(encode_command(arguments))

    def read_reply(self):
        line = self.input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the node closed the connection")
        kind, body = line[:1], line[1:-2]
        if kind in b"+-":
            return (str if kind == b"+" else RedisError)(body.decode("latin-1"))
        if kind == b":":
            return int(body)
        if int(body) < 0:
            return None
        return self.input.read(int(body) + 2)[:-2] if kind == b"$" else [self.read_reply() for _ in range(int(body))]

    def run_command(self, *arguments):
        self.send_command(*arguments)
        return self.read_reply()

    def run_until_accepted(self, *arguments, attempt_count=100):
        for _ in range(attempt_count):
            reply = self.run_command(*arguments)
            if not isinstance(reply, RedisError):
                return reply
            time.sleep(0.1)
        raise RuntimeError(f"{arguments[0]} failed {attempt_count} times: {reply}")

    def close_socket(self):
        self.input.close()
        self.socket.close()


def encode_varint(value):
    value &= (1 << 64) - 1
    output = bytearray()
    while value > 0x7F:
        output.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(output) + bytes([value])


def encode_bytes(data):
    data = data.encode() if isinstance(data, str) else data
    return encode_varint(len(data)) + data


def encode_optional(data):
    return b"\0" if data is None else encode_varint(len(data) + 1) + data


@functools.lru_cache(4096)
def hash_bytes(data):
    value = 0xFFFFFFFF
    for byte in data:
        value = CRC_TABLE[(value ^ byte) & 0xFF] ^ value >> 8
    value ^= 0xFFFFFFFF
    value = (value ^ value >> 16) * 0x85EBCA6B & 0xFFFFFFFF
    value = (value ^ value >> 13) * 0xC2B2AE35 & 0xFFFFFFFF
    return value ^ value >> 16


def compute_locator(keyspace, partition, home=b""):
    home_tag = 1 + hash_bytes(home) % 0x7FFF if home else 0
    return (1 + hash_bytes(keyspace) % 0x7FFF) << 48 | home_tag << 32 | hash_bytes(partition) >> 6 << 6


def encode_key(keyspace, partition, sort_key=b"", home=b""):
    header = struct.pack(">QBBH", compute_locator(keyspace, partition, home), len(keyspace), len(home), len(partition))
    return encode_bytes(header + keyspace + home + partition + sort_key)


def encode_context(timestamp=0, epoch=0, caps=(), dots=()):
    """A cap is (position, [(length, gap), ...]), and a dot is (origin, position, locator)."""
    output = [struct.pack(">Q", timestamp << 8 | min(len(dots), 0xFF))]
    output += [encode_varint(len(dots))] if len(dots) >= 0xFF else []
    output += [encode_varint(epoch), encode_varint(len(caps))]
    for position, runs in caps:
        output += [encode_varint(timestamp - position), *(encode_varint(item) for run in runs for item in run), b"\0"]
    previous = timestamp
    for origin, position, locator in dots:
        delta, previous = position - previous, position
        output += [encode_varint(delta << 1 ^ delta >> 63), encode_varint(origin),
                   struct.pack(">Q", locator & (1 << 64) - 1)]
    return b"".join(output)


EMPTY_CONTEXT = encode_context()


def encode_get(key, context=EMPTY_CONTEXT, mode=0, flags=0):
    return key + context + bytes([mode, flags])


def encode_scan(key, end=None, limit=100, context=EMPTY_CONTEXT, flags=0, snapshot_id=0):
    return (key + encode_optional(end) + encode_varint(limit) + context + bytes([flags])
            + (struct.pack(">q", snapshot_id) if snapshot_id else b""))


def encode_write(key, value, timestamp, context=EMPTY_CONTEXT):
    return key + encode_optional(value) + struct.pack(">qQ", timestamp, random.getrandbits(64)) + context


def encode_admin(command, payload=b""):
    return encode_bytes(command) + encode_bytes(payload)


def encode_frame(request_type, body, request_id=1):
    return struct.pack(">IBQ", len(body) + 9, request_type, request_id) + body


def describe_reply(reply):
    reply_type, _, body = reply
    if reply_type != FAILURE_REPLY:
        return f"reply type {reply_type}"
    return f"error {body[0]}: {body[2 + (body[1] >> 7):].decode(errors='replace')}"


class NativeConnection:
    """A client of docs/wire-format.md. A reply is (type, id, body)."""

    def __init__(self, connected_socket, user, password, administrative=False):
        self.socket = connected_socket
        self.input = connected_socket.makefile("rb")
        reply = self.run_request(HELLO, struct.pack(">HI", 2, 0) + encode_bytes("") + encode_bytes(user)
                                 + encode_bytes(password) + struct.pack(">i?", -1, administrative))
        if reply[0] == FAILURE_REPLY:
            raise ConnectionError(describe_reply(reply))

    def send_request(self, request_type, body, request_id=1):
        self.socket.sendall(encode_frame(request_type, body, request_id))

    def read_reply(self):
        header = self.input.read(13)
        if len(header) < 13:
            raise ConnectionError("the node closed the connection")
        length, reply_type, request_id = struct.unpack(">IBQ", header)
        return reply_type, request_id, self.input.read(length - 9)

    def run_request(self, request_type, body=b""):
        self.send_request(request_type, body)
        return self.read_reply()

    def fetch_time(self):
        return struct.unpack(">IIIQ", self.run_request(PING)[2][:20])[3]

    def close_socket(self):
        self.input.close()
        self.socket.close()
