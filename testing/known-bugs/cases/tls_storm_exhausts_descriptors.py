"""24,000 unauthenticated sockets reconnect in waves to a TLS node that has 1,024 file descriptors. It runs out of them.

--control leaves the sockets out.
"""

import contextlib
import multiprocessing
import os
import signal
import socket
import struct
import time

from process_cluster import ProcessCluster, list_independent_sites, print_step, run_reproduction

DESCRIPTOR_LIMIT = 1024
WAVE_INTERVAL_S = 0.1


class SecureCluster(ProcessCluster):
    start_options = ("--heap", "1g", "--storage-memory", "64m", "--secure")


def open_connections(port, socket_count, deadline):
    while time.time() < deadline:
        sockets = [socket.socket() for _ in range(socket_count)]
        for client in sockets:
            client.setblocking(False)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(WAVE_INTERVAL_S - time.time() % WAVE_INTERVAL_S)
        for client in sockets:
            client.connect_ex(("127.0.0.1", port))
        time.sleep(WAVE_INTERVAL_S)
        for client in sockets:
            client.close()


def detect_violation(cluster, arguments):
    node = cluster.get_node("s1")
    cluster.send_signal(["s1"], signal.SIGTERM)
    cluster.wait_until_stopped("s1")
    node["command"] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *node["command"]]
    cluster.start_nodes("s1")
    time.sleep(10)
    socket_count, deadline = 0 if arguments.control else 6000, time.time() + 30
    processes = [multiprocessing.Process(target=open_connections, args=(node[port_name], socket_count, deadline))
                 for port_name in ("port", "resp_port") * 2]
    for process in processes:
        process.start()
    max_count = 0
    while time.time() < deadline and cluster.is_running("s1"):
        with contextlib.suppress(OSError):
            max_count = max(max_count, os.stat(f"/proc/{node['pid']}/fd").st_size or len(os.listdir(f"/proc/{node['pid']}/fd")))
        time.sleep(0.002)
    for process in processes:
        process.join()
    print_step(f"max_descriptor_count={max_count} running={cluster.is_running('s1')}")
    # The samples can miss the peak.
    return max_count >= DESCRIPTOR_LIMIT - 16 or not cluster.is_running("s1")


run_reproduction(detect_violation, list_independent_sites(3), cluster_class=SecureCluster)
