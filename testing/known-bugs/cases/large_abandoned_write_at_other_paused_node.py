"""Two nodes are paused together. A large SET that is abandoned at one overwrites its client's later, half-closed SET at the other.

--control leaves out the pause. With '--padding-bytes 0' the command fits into the receive buffer, and loses.
"""

import collections
import signal
import socket
import time

from redis_port_support import THREE_SITES, print_step, run_reproduction

NODES = ("site1-0", "site1-1")
CLIENT_COUNT = 20


def count_lost_writes(cluster, arguments, round_index):
    keys = [f"orders/{round_index}-{index}" for index in range(CLIENT_COUNT)]
    first_connections = [cluster.open_connection(NODES[index % 2]) for index in range(CLIENT_COUNT)]
    second_connections = [cluster.open_connection(NODES[1 - index % 2]) for index in range(CLIENT_COUNT)]
    for connection, key in zip(first_connections, keys):
        connection.run_until_success("SET", key, "initial")
    time.sleep(2)
    try:
        for node in () if arguments.control else NODES:
            cluster.send_signal(node, signal.SIGSTOP)
        time.sleep(arguments.pause_s * 0.5)
        for connection, key in zip(first_connections, keys):
            connection.send_commands([("SET", key, "abandoned" + "." * arguments.padding_bytes)])
            connection.close_socket()
        time.sleep(arguments.pause_s * 0.25)
        for connection, key in zip(second_connections, keys):
            connection.send_commands([("SET", key, "acknowledged")])
            connection.socket.shutdown(socket.SHUT_WR)
        time.sleep(arguments.pause_s * 0.25)
    finally:
        for node in NODES:
            cluster.send_signal(node, signal.SIGCONT)
    replies = [connection.read_reply() for connection in second_connections]
    time.sleep(3)
    values = cluster.open_connection(NODES[0]).run_until_success("MGET", *keys)
    lost_count = sum(reply == "OK" and value != "acknowledged" for reply, value in zip(replies, values))
    print_step(f"{lost_count} writes were overwritten; replies {dict(collections.Counter(str(reply)[:70] for reply in replies))}")
    return lost_count


def detect_violation(cluster, arguments):
    return any(count_lost_writes(cluster, arguments, index) > 0 for index in range(8))


run_reproduction(detect_violation, THREE_SITES, nodes_per_site=2, pause_s=0.6, padding_bytes=500_000)
