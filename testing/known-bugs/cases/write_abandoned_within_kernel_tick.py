"""A node is paused for under 50 ms. A SET that its client abandons there at once overwrites the client's SET at another node.

Each client sends SET, closes its socket after 2 ms, and writes the key at the site's other node.
--control closes after 30 ms, which exceeds the error of the kernel's receive time.
With '--pause-s 0.04' or '--pause-s 0.2' the node detects the delay, and the abandoned write loses.
"""

import signal
import time

from redis_port_support import THREE_SITES, print_step, run_reproduction

PAUSED_NODE, OTHER_NODE = "site1-0", "site1-1"
CLIENT_COUNT = 20
CLIENT_TIMEOUT_S = 0.002
CONTROL_TIMEOUT_S = 0.03


def count_lost_writes(cluster, arguments, round_index):
    keys = [f"orders/{round_index}-{index}" for index in range(CLIENT_COUNT)]
    first_connections = [cluster.open_connection(PAUSED_NODE) for _ in keys]
    second_connections = [cluster.open_connection(OTHER_NODE) for _ in keys]
    for connection, key in zip(first_connections, keys):
        connection.run_until_success("SET", key, "initial")
    time.sleep(2)
    start_time = time.monotonic()
    cluster.send_signal(PAUSED_NODE, signal.SIGSTOP)
    try:
        time.sleep(0.01)
        for connection, key in zip(first_connections, keys):
            connection.send_commands([("SET", key, "abandoned")])
        time.sleep(CONTROL_TIMEOUT_S if arguments.control else CLIENT_TIMEOUT_S)
        for connection in first_connections:
            connection.close_socket()
        for connection, key in zip(second_connections, keys):
            connection.send_commands([("SET", key, "acknowledged")])
        time.sleep(max(0.0, start_time + arguments.pause_s - time.monotonic()))
    finally:
        cluster.send_signal(PAUSED_NODE, signal.SIGCONT)
    replies = [connection.read_reply() for connection in second_connections]
    time.sleep(3)
    values = second_connections[0].run_until_success("MGET", *keys)
    lost_count = sum(reply == "OK" and value != "acknowledged" for reply, value in zip(replies, values))
    print_step(f"{lost_count} of {replies.count('OK')} acknowledged writes were overwritten; values {set(values)}")
    return lost_count


def detect_violation(cluster, arguments):
    return any(count_lost_writes(cluster, arguments, index) > 0 for index in range(12))


run_reproduction(detect_violation, THREE_SITES, nodes_per_site=2, pause_s=0.014)
