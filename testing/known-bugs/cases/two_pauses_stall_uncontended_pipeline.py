"""One node is paused for 300 ms, and within a second for 180 ms. An open pipeline of new keys stalls for 9 s and gets TIMEOUT.

No other client writes. The client stays connected and reads its replies, as redis-cli --pipe does. --control leaves out the first pause.
"""

import signal
import threading
import time

from redis_port_support import THREE_SITES, ErrorReply, encode_command, print_step, run_reproduction

PAUSED_NODE = "site1-0"


def count_refusals(cluster, arguments, round_index):
    commands = [("SET", f"item{round_index}-{index}", "x" * (1_000_000 if index else 1)) for index in range(arguments.megabytes + 1)]
    connection = cluster.open_connection(PAUSED_NODE)
    sender = threading.Thread(target=connection.socket.sendall, args=(b"".join(map(encode_command, commands)),), daemon=True)
    connection.run_until_success("SET", "first", 1)
    time.sleep(2)
    try:
        if not arguments.control:
            cluster.send_signal(PAUSED_NODE, signal.SIGSTOP)
        time.sleep(arguments.first_pause_s)
        cluster.send_signal(PAUSED_NODE, signal.SIGCONT)
        time.sleep(0.1)
        connection.run_pipeline([("PING",), ("SET", "earlier", 1)])
        cluster.send_signal(PAUSED_NODE, signal.SIGSTOP)
        time.sleep(arguments.pause_s / 2)
        sender.start()
        time.sleep(arguments.pause_s / 2)
    finally:
        cluster.send_signal(PAUSED_NODE, signal.SIGCONT)
    start_time = time.monotonic()
    replies = [connection.read_reply() for _ in commands]
    errors = [(index, reply.text) for index, reply in enumerate(replies) if isinstance(reply, ErrorReply)]
    print_step(f"{len(replies)} replies after {time.monotonic() - start_time:.1f} s; {len(errors)} errors: {errors[:1]}")
    connection.close_socket()
    return len(errors)


def detect_violation(cluster, arguments):
    return sum(count_refusals(cluster, arguments, index) for index in range(arguments.round_count)) > 0


run_reproduction(detect_violation, THREE_SITES, first_pause_s=0.3, pause_s=0.18, megabytes=20, round_count=5)
