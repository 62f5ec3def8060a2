"""Checks sessions of the Python package while the node that they use fails. Arguments: a seed, and the seconds of faults."""

import itertools
import random
import sys
import threading
import time

from harness import HOME, Cluster, check_condition, counts, run_in_parallel

import causalkv

TOPOLOGY = (HOME / "testing/audit/five-sites.yaml").read_text()
SESSIONS_PER_SITE = 8

stop_event = threading.Event()
possible_values = {}
"""For each key, the values that its replies allow. Only one session writes a key."""


def write_key(session, key, value, *command):
    """Returns whether command, which changes key to value, was acknowledged."""
    try:
        reply = session.execute_command(*command)
    except causalkv.CausalKvError as error:
        counts[f"error {command[0]} {error.code}"] += 1
        check_condition(command[0] != "SET", "only transactions fail", f"{key}: {error}")
        if error.is_indeterminate:
            possible_values[key].add(value)
        return False
    counts[f"acknowledged {command[0]}"] += 1
    check_condition(command[0] == "SET" or reply == value, "an increment sees its session's write", f"{key} is {reply}, expected {value}")
    possible_values[key] = {value}
    return True


def run_session(client, index):
    """Follows puts with a transaction, whose result a late attempt of the put would replace. With four replicas, keys stay writable."""
    session = client.open_session("")
    for sequence in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        key = f"orders/f{index}-{sequence}"
        possible_values[key] = {None}
        if write_key(session, key, 10, "SET", key, 10) and sequence % 2 == 0:
            write_key(session, key, 11, "INCRBY", key, 1)


def inject_faults(cluster, generator, seconds):
    deadline = time.monotonic() + seconds
    try:
        while time.monotonic() < deadline:
            action = generator.choice(["pause", "pause", "partition", "kill", "power_loss", "disk_stall"])
            sites = generator.sample(cluster.list_sites(), generator.randint(1, 2))
            cluster.run_command("cluster", "fault", action, *(f"site:{site}" for site in sites))
            time.sleep(generator.uniform(0, 5))
            cluster.run_command("cluster", "heal")
            cluster.wait_for_repairs()
            time.sleep(3)
    finally:
        stop_event.set()


def check_values(client, keys):
    session = client.open_session("")
    for start in range(0, len(keys), 500):
        for key, value in zip(keys[start:], session.mget(keys[start:start + 500])):
            check_condition((value and int(value)) in possible_values[key], "a key has its last write",
                            f"{key} is {value}, expected {possible_values[key]}")


def main():
    with Cluster(TOPOLOGY) as cluster:
        urls = [f"redis://127.0.0.1:{node['resp_port']}" for node in cluster.nodes]
        clients = [causalkv.Client([url], fallback_urls=[other for other in urls if other != url]) for url in urls]
        tasks = [lambda index=index: run_session(clients[index % len(clients)], index) for index in range(SESSIONS_PER_SITE * len(clients))]
        tasks.append(lambda: inject_faults(cluster, random.Random(int(sys.argv[1])), int(sys.argv[2])))
        run_in_parallel(lambda task: task(), tasks)
        time.sleep(5)
        check_values(clients[0], list(possible_values))


main()
