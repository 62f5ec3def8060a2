"""Readers of one wide hash must not keep another user from reading a hash of 2 MB on a healthy cluster.

The readers repeat HLEN of a hash whose fields were deleted, or with --live 1 of one whose fields exist. The script reports a
violation if three consecutive HGETALLs of the other user are refused. In the control, the readers read a hash that never existed.
"""

import collections
import contextlib
import threading
import time

from core_cluster import print_step, run_reproduction
from storage_cluster import ErrorReply, RespConnection, wait_until

TOPOLOGY = ("name: independent\nsites:\n" + "".join(f"  site{number}: {{region: local}}\n" for number in (1, 2, 3))
            + "default_keyspace: {replicas: 3}\n")
FIELDS_PER_COMMAND = 5000
MAX_REFUSAL_COUNT = 3


def open_session(port):
    connection = RespConnection(port, 30)
    connection.run_command("SESSION", "RESET")
    return contextlib.closing(connection)


def require_command(port, *command):
    def try_command():
        with open_session(port) as connection:
            return not isinstance(connection.run_command(*command), ErrorReply)

    if not wait_until(try_command, 60):
        raise RuntimeError(f"{command[0]} fails")


def describe_reply(reply):
    return "ok" if not isinstance(reply, ErrorReply) else "no memory" if "memory" in reply else "disk" if "disk" in reply else reply[:30]


def repeat_read(port, key, outcome_counts, deadline):
    with open_session(port) as connection:
        while time.monotonic() < deadline:
            outcome_counts[describe_reply(connection.run_command("HLEN", key))] += 1
            time.sleep(0.1)


def detect_violation(cluster, arguments):
    cluster.start_nodes(TOPOLOGY, arguments.heap, arguments.storage_memory)
    ports = [node["resp_port"] for node in cluster.nodes.values()]
    require_command(ports[0], "HSET", "carts/medium", *(part for field in range(200) for part in (field, bytes(10_000))))
    wide_key = "inbox/wide".ljust(arguments.key_bytes, "k")
    for start in range(0, arguments.field_count, FIELDS_PER_COMMAND):
        fields = range(start, start + FIELDS_PER_COMMAND)
        parts = [part for field in fields for part in (field, 1)] if arguments.live else fields
        require_command(ports[0], "HSET" if arguments.live else "HDEL", wide_key, *parts)
    time.sleep(2)
    print_step(f"wrote {arguments.field_count} fields or tombstones")
    reader_counts = collections.Counter()
    deadline = time.monotonic() + arguments.load_seconds
    readers = [threading.Thread(target=repeat_read, daemon=True,
                                args=(ports[index % 3], "inbox/absent" if arguments.control else wide_key, reader_counts, deadline))
               for index in range(arguments.reader_count)]
    for reader in readers:
        reader.start()
    refusal_count = max_refusal_count = 0
    while any(reader.is_alive() for reader in readers):
        time.sleep(1)
        start_time = time.monotonic()
        with open_session(ports[0]) as connection:
            outcome = describe_reply(connection.run_command("HGETALL", "carts/medium"))
        print_step(f"HGETALL of the other user: {outcome} after {time.monotonic() - start_time:.1f} s")
        refusal_count = 0 if outcome == "ok" else refusal_count + 1
        max_refusal_count = max(max_refusal_count, refusal_count)
    print_step(f"outcomes of the readers: {dict(reader_counts)}")
    return max_refusal_count >= MAX_REFUSAL_COUNT


run_reproduction(detect_violation, heap="307m", storage_memory="205m", key_bytes=1000, field_count=250_000, live=0, reader_count=30,
                 load_seconds=30)
