"""After a pause of under 5 s, a node fails the pipelined SETs of a client that is connected and reads every reply.

One thread sends SETs of 1 kB, as 'redis-cli --pipe' does, and another reads the replies. Nobody else writes. The node is paused once
in each round. With --control it is not paused.
"""

import collections
import contextlib
import signal
import socket
import threading
import time

from redis_port_support import THREE_SITES, ErrorReply, print_step, run_reproduction


def send_pipeline(connection, prefix, value_bytes):
    with contextlib.suppress(OSError):
        for start in range(0, 1_000_000, 100):
            connection.send_commands([("SET", f"{prefix}/{index}", "x" * value_bytes) for index in range(start, start + 100)])


def pause_node(cluster, pause_s):
    cluster.send_signal("site1-0", signal.SIGSTOP)
    time.sleep(pause_s)
    cluster.send_signal("site1-0", signal.SIGCONT)


def count_errors(cluster, prefix, pause_s, arguments):
    connection = cluster.open_connection("site1-0")
    connection.run_until_success("SET", prefix, "loading")
    sender = threading.Thread(target=send_pipeline, args=(connection, prefix, arguments.value_bytes))
    pauser = threading.Timer(1.5, (lambda *_: None) if arguments.control else pause_node, (cluster, pause_s))
    sender.start()
    pauser.start()
    reply_counts = collections.Counter()
    deadline = time.monotonic() + pause_s + 6
    try:
        while time.monotonic() < deadline:
            reply = connection.read_reply()
            reply_counts[reply.text if isinstance(reply, ErrorReply) else reply] += 1
    finally:
        pauser.join()
        connection.socket.shutdown(socket.SHUT_RDWR)
        sender.join()
        connection.close_socket()
    print_step(f"pause_s={pause_s}: {dict(reply_counts)}")
    return sum(count for text, count in reply_counts.items() if "may have left" in text or "key has changed" in text)


def detect_violation(cluster, arguments):
    pauses_s = map(float, arguments.pauses_s.split(","))
    return sum(count_errors(cluster, f"load{index}", pause_s, arguments) for index, pause_s in enumerate(pauses_s)) > 0


run_reproduction(detect_violation, THREE_SITES, pauses_s="3.7,4,4.3,4.6", value_bytes=1000)
