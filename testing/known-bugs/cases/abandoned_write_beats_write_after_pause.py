"""After a pause of a node, an abandoned SET overwrites the acknowledged SET that its client sent later to the same node.

During the pause each client sends SET, closes its socket, reconnects, and sends a second SET of the key, which gets OK.
Another client writes an unrelated key at the site's other node. --control leaves out the pause.
'--pause-s 0.4 --background-writer-count 0' shows the variant without that client.
"""

import signal
import threading
import time

from redis_port_support import THREE_SITES, print_step, run_reproduction

NODE = "site1-0"
CLIENT_COUNT = 20


def count_lost_writes(cluster, arguments, round_index):
    keys = [f"orders/{round_index}-{index}" for index in range(CLIENT_COUNT)]
    first_connections = [cluster.open_connection(NODE) for _ in keys]
    for connection, key in zip(first_connections, keys):
        connection.run_until_success("SET", key, "initial")
    time.sleep(2)
    if not arguments.control:
        cluster.send_signal(NODE, signal.SIGSTOP)
    try:
        time.sleep(0.01)
        for connection, key in zip(first_connections, keys):
            connection.send_commands([("SET", key, "abandoned")])
        time.sleep(arguments.pause_s * 0.5)
        for connection in first_connections:
            connection.close_socket()
        time.sleep(arguments.pause_s * 0.25)
        second_connections = [cluster.open_connection(NODE) for _ in keys]
        for connection, key in zip(second_connections, keys):
            connection.send_commands([("SET", key, "acknowledged")])
        time.sleep(arguments.pause_s * 0.25)
    finally:
        cluster.send_signal(NODE, signal.SIGCONT)
    replies = [connection.read_reply() for connection in second_connections]
    time.sleep(3)
    values = second_connections[0].run_until_success("MGET", *keys)
    lost_count = sum(reply == "OK" and value != "acknowledged" for reply, value in zip(replies, values))
    print_step(f"{lost_count} of {replies.count('OK')} acknowledged writes were overwritten; values {set(values)}")
    return lost_count


def write_unrelated_key(connection, stop_event):
    while not stop_event.wait(0.05):
        connection.run_command("SET", "unrelated", "1")


def detect_violation(cluster, arguments):
    stop_event = threading.Event()
    threads = [threading.Thread(target=write_unrelated_key, args=(cluster.open_connection("site1-1"), stop_event))
               for _ in range(arguments.background_writer_count)]
    for thread in threads:
        thread.start()
    try:
        return sum(count_lost_writes(cluster, arguments, index) for index in range(3)) > 0
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


run_reproduction(detect_violation, THREE_SITES, nodes_per_site=2, pause_s=3.0, background_writer_count=1)
