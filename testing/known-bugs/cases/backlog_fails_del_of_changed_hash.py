"""With no fault, a connected client's pipeline stalls for 9 s at a DEL of a distant hash that another client writes, and the DEL fails.

The client has a session of its own, sends one long pipeline, and reads every reply. --control sends only its first 60 commands.
"""

import collections
import contextlib
import socket
import threading
import time

from redis_port_support import FOUR_SITES, ErrorReply, print_step, run_reproduction

KEY = "carts@site4/shared"


def send_pipeline(connection, pair_count):
    with contextlib.suppress(OSError):
        connection.send_commands([("DEL", KEY), ("HSET", KEY, "field", "x" * 1000)] * pair_count)


def write_field(connection, stop_event):
    while not stop_event.wait(0.01):
        # A write without dependencies is visible on arrival.
        connection.run_command("SESSION", "RUN", "", 4, "HSET", KEY, "field", "other")


def detect_violation(cluster, arguments):
    connection = cluster.open_connection("site1-0")
    connection.run_until_success("HSET", KEY, "field", "initial")
    connection.run_command("SESSION", "RESET")
    time.sleep(2)
    stop_event = threading.Event()
    threads = [threading.Thread(target=send_pipeline, args=(connection, 30 if arguments.control else arguments.pipeline_mb * 1000)),
               threading.Thread(target=write_field, args=(cluster.open_connection("site4-0"), stop_event))]
    for thread in threads:
        thread.start()
    reply_counts, max_gap_s = collections.Counter(), 0
    deadline = time.monotonic() + 20
    try:
        while (start_time := time.monotonic()) < deadline and reply_counts.total() < 60:
            reply = connection.read_reply()
            max_gap_s = max(max_gap_s, time.monotonic() - start_time)
            reply_counts[reply.text if isinstance(reply, ErrorReply) else "success"] += 1
    finally:
        stop_event.set()
        connection.socket.shutdown(socket.SHUT_RDWR)
        for thread in threads:
            thread.join()
    print_step(f"max_gap_s={max_gap_s:.1f}, replies: {dict(reply_counts)}")
    return any("may have left" in text or "key has changed" in text for text in reply_counts)


run_reproduction(detect_violation, FOUR_SITES.replace("100", "250"), pipeline_mb=10)
