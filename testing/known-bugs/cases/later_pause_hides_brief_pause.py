"""One node is paused for 180 ms, runs for a few ms, and is paused for 300 ms. A client abandons a pipeline in the first pause.

Its first SET overwrites the client's later SET at another node. --control leaves out the second pause.
"""

import os
import signal
import time

from redis_port_support import THREE_SITES, encode_command, print_step, run_reproduction

PAUSED_NODE, OTHER_NODE = "site1-0", "site1-1"
CLIENT_TIMEOUT_S = 0.05


def encode_pipeline(key, arguments):
    keys = [key, *(f"{key}-other-{index}" for index in range(1, arguments.command_count))]
    writes = [("SET", pipeline_key, "abandoned".ljust(1000, ".")) for pipeline_key in keys]
    return b"".join(map(encode_command, [("GET", key)] * arguments.read_count + writes))


def count_lost_writes(cluster, arguments, round_index, running_ms):
    keys = [f"orders/{round_index}-{index}" for index in range(arguments.client_count)]
    pipelines = [encode_pipeline(key, arguments) for key in keys]
    first_connections = [cluster.open_connection(PAUSED_NODE) for _ in keys]
    second_connections = [cluster.open_connection(OTHER_NODE) for _ in keys]
    for connection, key in zip(first_connections, keys):
        connection.run_until_success("SET", key, "initial")
    time.sleep(0.5)
    pid = cluster.nodes[PAUSED_NODE]["pid"]
    try:
        start_time = time.monotonic()
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01)
        for connection, pipeline in zip(first_connections, pipelines):
            connection.socket.sendall(pipeline)
        time.sleep(CLIENT_TIMEOUT_S)
        for connection in first_connections:
            connection.close_socket()
        for connection, key in zip(second_connections, keys):
            connection.send_commands([("SET", key, "acknowledged")])
        time.sleep(max(0.0, start_time + arguments.pause_s - time.monotonic()))
        os.kill(pid, signal.SIGCONT)
        time.sleep(running_ms / 1000)
        if not arguments.control:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(arguments.second_pause_s)
    finally:
        os.kill(pid, signal.SIGCONT)
    replies = [connection.read_reply() for connection in second_connections]
    time.sleep(1.5)
    values = second_connections[0].run_until_success("MGET", *keys)
    lost_count = sum(reply == "OK" and value != "acknowledged" for reply, value in zip(replies, values))
    print_step(f"running_ms={running_ms}: {lost_count} of {replies.count('OK')} acknowledged writes were overwritten;"
               f" values {sorted({value[:12] for value in values})}")
    return lost_count


def detect_violation(cluster, arguments):
    intervals_ms = [float(text) for text in arguments.running_ms.split(",")] * arguments.repeat_count
    return sum(count_lost_writes(cluster, arguments, index, running_ms) for index, running_ms in enumerate(intervals_ms)) > 0


run_reproduction(detect_violation, THREE_SITES, nodes_per_site=2, pause_s=0.18, second_pause_s=0.3, running_ms="0.3,0.6,1,2,4",
                 repeat_count=3, client_count=8, command_count=300, read_count=1)
