"""A client's link carries a value of 4 MiB in 4.2 s, but a lone put or get of it fails after 10 s, because hedges send it three times.

All connections of the client share the link's rate in each direction. Links between nodes are not limited.
--control gives each of the client's connections that rate.
"""

import contextlib
import os
import socket
import threading
import time
from pathlib import Path

from process_cluster import HarnessError, ProcessCluster, print_step, run_reproduction, wait_until

HOST = "127.0.0.1"
NODE_HOST = "127.0.0.2"
PEER_HELLO_TYPE = b"\x80"
CHUNK_BYTES = 16 << 10


class DefaultSizeCluster(ProcessCluster):
    start_options = ("--heap", "307m", "--storage-memory", "64m")


class RateLimiter:
    """One direction of a link. A bytes_per_second of 0 means no limit."""

    def __init__(self, bytes_per_second=0):
        self.bytes_per_second = bytes_per_second
        self.byte_count = 0
        self.next_time = 0
        self.lock = threading.Lock()

    def wait_for_bytes(self, byte_count):
        with self.lock:
            self.byte_count += byte_count
            if not self.bytes_per_second:
                return
            # The credit of 0.1 s makes up for late wake-ups.
            self.next_time = due_time = max(self.next_time, time.monotonic() - 0.1) + byte_count / self.bytes_per_second
        time.sleep(max(0, due_time - time.monotonic()))


def copy_bytes(source, target, limiter):
    with contextlib.suppress(OSError):
        while data := source.recv(CHUNK_BYTES):
            limiter.wait_for_bytes(len(data))
            target.sendall(data)
    for connection in (source, target):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def forward_connection(source, port, get_limiters):
    with contextlib.suppress(OSError), source, socket.socket() as target:
        target.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        target.connect((NODE_HOST, port))
        for connection in (source, target):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        is_peer = source.recv(5, socket.MSG_PEEK | socket.MSG_WAITALL)[4:] == PEER_HELLO_TYPE
        uplink, downlink = (RateLimiter(), RateLimiter()) if is_peer else get_limiters()
        threading.Thread(target=copy_bytes, args=(target, source, downlink), daemon=True).start()
        copy_bytes(source, target, uplink)


def accept_connections(port, get_limiters):
    listener = socket.create_server((HOST, port))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    while True:
        threading.Thread(target=forward_connection, args=(listener.accept()[0], port, get_limiters), daemon=True).start()


def start_nodes_behind_proxies(cluster, get_limiters):
    cluster.kill_nodes(*cluster.sites)
    for site in cluster.sites:
        config_file = cluster.directory / "nodes" / f"{site}-0" / "node.yaml"
        lines = [line for line in config_file.read_text().splitlines() if not line.startswith("listen_address")]
        config_file.write_text("\n".join([*lines, f"listen_address: {NODE_HOST}", ""]))
        threading.Thread(target=accept_connections, args=(cluster.get_node(site)["port"], get_limiters), daemon=True).start()
    cluster.start_nodes(*cluster.sites)
    if not wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, 60):
        raise HarnessError("the cluster is not healthy 60 s after its restart")
    time.sleep(3)


def detect_violation(cluster, arguments):
    uplink, downlink = RateLimiter(), RateLimiter()
    start_nodes_behind_proxies(
        cluster, lambda: [RateLimiter(link.bytes_per_second) if arguments.control else link for link in (uplink, downlink)])
    value_file = cluster.root / "value"
    value_file.write_bytes(os.urandom(4 << 20))
    cluster.run_command("put", "--site", "site1", "--value-file", value_file, "photos/stored")
    uplink.bytes_per_second = downlink.bytes_per_second = arguments.bytes_per_second
    failure_count = 0
    for command, key, link in (("put", "photos/new", uplink), ("get", "photos/stored", downlink)) * 2:
        link.byte_count, start_time = 0, time.monotonic()
        result = cluster.run_command(command, "--site", "site1", "--value-file", value_file.with_suffix(".out" if command == "get" else ""),
                                     *arguments.cli_options.split(), key, check=False)
        error = "".join(line for line in result.stderr.splitlines() if line.startswith("causalkv:"))
        print_step(f"{command}: status {result.returncode} after {time.monotonic() - start_time:.1f} s, "
                   f"{link.byte_count / 1e6:.1f} MB on the shared link {error}")
        failure_count += result.returncode != 0
        time.sleep(6)
    return failure_count >= 2


run_reproduction(detect_violation, Path("workloads/three-sites.yaml").read_text(), cluster_class=DefaultSizeCluster,
                 bytes_per_second=1_000_000, cli_options="")
