"""One node is paused for 80 ms. An open pipeline of 40 MB, whose first key another client also writes, stalls for 9 s and gets TIMEOUT.

The client stays connected and reads its replies, as redis-cli --pipe does. --control leaves out the pause.
"""

import signal
import threading
import time

from redis_port_support import THREE_SITES, ErrorReply, encode_command, print_step, run_reproduction

PAUSED_NODE, OTHER_NODE = "site1-0", "site2-0"
ROUND_COUNT = 3


def count_refusals(cluster, arguments):
    commands = [("SET", "shared", "pipeline"), *(("SET", f"item{index}", "x" * 1_000_000) for index in range(arguments.megabytes))]
    connection, other_connection = cluster.open_connection(PAUSED_NODE), cluster.open_connection(OTHER_NODE)
    sender = threading.Thread(target=connection.socket.sendall, args=(b"".join(map(encode_command, commands)),), daemon=True)
    connection.run_until_success("SET", "first", 1)
    other_connection.run_until_success("SET", "first", 1)
    time.sleep(2)
    try:
        if not arguments.control:
            cluster.send_signal(PAUSED_NODE, signal.SIGSTOP)
        time.sleep(arguments.pause_s / 2)
        sender.start()
        other_connection.send_commands([("SET", "shared", "other")])
        time.sleep(arguments.pause_s / 2)
    finally:
        cluster.send_signal(PAUSED_NODE, signal.SIGCONT)
    start_time = time.monotonic()
    replies = [connection.read_reply()]
    print_step(f"first reply after {time.monotonic() - start_time:.1f} s: {replies[0]}")
    replies += [connection.read_reply() for _ in commands[1:]]
    connection.close_socket()
    other_connection.close_socket()
    return sum(isinstance(reply, ErrorReply) for reply in replies)


def detect_violation(cluster, arguments):
    return sum(count_refusals(cluster, arguments) for _ in range(ROUND_COUNT)) > 0


run_reproduction(detect_violation, THREE_SITES, pause_s=0.08, megabytes=40)
