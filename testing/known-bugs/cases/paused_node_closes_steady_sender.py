"""A node is paused for 1.3 s while it refuses other clients' large reads. It then closes a client that never stopped sending.

The client's bytes are in the node's socket buffer, but the node checks for stalls before it reads them. --control has no pause.
"""

import collections
import signal
import threading
import time

from redis_port_support import THREE_SITES, ErrorReply, encode_command, print_step, run_reproduction

FIELD_COUNT = 7
CHUNK_COUNT = 60


def read_hash(connection, stop_event, reply_counts):
    while not stop_event.wait(0.05):
        reply = connection.run_command("HMGET", "large", *range(FIELD_COUNT))
        reply_counts[reply.text if isinstance(reply, ErrorReply) else "success"] += 1


def send_slow_command(connection, value_bytes, duration_s):
    """Returns the reply, or a description of the disconnection."""
    data = encode_command(("SET", "upload", b"y" * value_bytes))
    chunk_bytes = -(-len(data) // CHUNK_COUNT)
    start_time = time.monotonic()
    try:
        for offset in range(0, len(data), chunk_bytes):
            connection.socket.sendall(data[offset:offset + chunk_bytes])
            time.sleep(duration_s / CHUNK_COUNT)
        return connection.read_reply()
    except (OSError, EOFError):
        return f"closed without a reply after {time.monotonic() - start_time:.1f} s"
    finally:
        connection.close_socket()


def send_during_pause(cluster, arguments):
    if not arguments.control:
        threading.Timer(1, cluster.send_signal, ("site1-0", signal.SIGSTOP)).start()
        threading.Timer(2.3, cluster.send_signal, ("site1-0", signal.SIGCONT)).start()
    outcome = send_slow_command(cluster.open_connection("site1-0"), arguments.value_bytes, 3)
    time.sleep(3)
    return outcome


def detect_violation(cluster, arguments):
    connection = cluster.open_connection("site1-0")
    for field in range(FIELD_COUNT):
        connection.run_until_success("HSET", "large", field, b"x" * (4 << 20))
    stop_event, reply_counts = threading.Event(), collections.Counter()
    threads = [threading.Thread(target=read_hash, args=(cluster.open_connection("site1-0"), stop_event, reply_counts))
               for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        outcomes = [send_during_pause(cluster, arguments) for _ in range(5)]
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    print_step(f"HMGET: {dict(reply_counts)}")
    print_step(f"SET: {outcomes}")
    return any(str(outcome).startswith("closed") for outcome in outcomes)


run_reproduction(detect_violation, THREE_SITES, heap="307m", value_bytes=20_000)
