"""Checks expiry that transactions set or remove, and the retention of feed cursors. Arguments: a seed, and the seconds of faults."""

import itertools
import random
import sys
import threading
import time

import redis

from harness import HOME, Cluster, Session, check_condition, counts, log_event, run_in_parallel

TOPOLOGY = (HOME / "testing/audit/five-sites.yaml").read_text().replace(
    "keyspaces:\n", "keyspaces:\n  catalog: {replicas: 3, change_feed_hours: 1}\n")
LEASE_SECONDS = 2
CLOCK_ERROR_SECONDS = 0.25
PURGE_SECONDS = 75

stop_event = threading.Event()
leases = []
"""(key, request time, reply time) of each acquired lock. It is held from before the reply until LEASE_SECONDS after the request."""
final_values = {}
"""The value of each key whose expiry was removed, or None if it was to expire."""


def acquire_locks(cluster, index):
    session = Session(cluster, index)
    while not stop_event.wait(0.1):
        key, request_time = f"carts/lock{random.randrange(4)}", time.monotonic()
        try:
            if session.run_command("SET", key, index, "NX", "PX", 1000 * LEASE_SECONDS):
                leases.append((key, request_time, time.monotonic()))
        except redis.RedisError:
            pass


def check_leases():
    for first, second in itertools.combinations(leases, 2):
        if first[0] == second[0]:
            distance = max(first[2] - second[1], second[2] - first[1])
            check_condition(distance > LEASE_SECONDS - CLOCK_ERROR_SECONDS, "a lock has one holder", f"{first} and {second}")


def change_expiries(cluster, index):
    """Races the removal of an expiry with the expiry. The reply decides whether the key stays."""
    session = Session(cluster, index)
    for sequence in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        key, is_hash = f"orders/e{index}-{sequence}", sequence % 2 == 1
        read = ("HGET", key, "f") if is_hash else ("GET", key)
        try:
            session.run_command(*(("HSET", key, "f", "old") if is_hash else ("SET", key, "old")))
            request_time = time.monotonic()
            check_condition(session.run_command("PEXPIRE", key, 1000) == 1, "a session sees its key", key)
            time.sleep(random.uniform(0.3, 1.6))
            session.move_to_node(random.randrange(100))
            has_expired = session.run_command(*read) is None
            is_kept = session.run_command(*random.choice([("PERSIST", key), ("PEXPIRE", key, 10**9)])) == 1
            check_condition(not (has_expired and is_kept), "an expired key does not return", key)
            check_condition(is_kept or time.monotonic() > request_time + 1 - CLOCK_ERROR_SECONDS, "no key expires early", key)
            counts["kept keys" if is_kept else "expired keys"] += 1
            final_values[read] = "old" if is_kept else None
            check_condition(session.run_command(*read) == final_values[read], "a session sees the change of an expiry", f"{key} {is_kept}")
        except redis.RedisError:
            time.sleep(0.1)


def check_final_values(cluster):
    def read_values(node_index):
        session = Session(cluster, node_index)
        for read, expected in list(final_values.items())[node_index::20]:
            check_condition(session.retry_command(*read) == expected, "a key stays as its last reply said", f"{read}, expected {expected}")

    run_in_parallel(read_values, range(20))


def inject_faults(cluster, generator, seconds):
    deadline = time.monotonic() + seconds
    try:
        while time.monotonic() < deadline:
            action = generator.choice(["kill", "pause", "power_loss", "wipe", "disk_rollback", "partition", "clock_skew"])
            options = [f"--skew-ms={generator.choice([-60_000, 60_000])}"] if action == "clock_skew" else []
            cluster.run_command("cluster", "fault", action, f"site:{generator.choice(cluster.list_sites())}", *options)
            time.sleep(generator.uniform(1, 6))
            cluster.run_command("cluster", "heal")
            cluster.wait_for_repairs()
    finally:
        stop_event.set()


def advance_time(cluster, total_minutes):
    """Reboots all nodes with their wall clocks total_minutes ahead, which they cannot tell from downtime."""
    sites = [f"site:{site}" for site in cluster.list_sites()]
    cluster.run_command("cluster", "fault", "power_loss", *sites)
    cluster.run_command("cluster", "fault", "clock_skew", *sites, f"--skew-ms={60_000 * total_minutes}")
    cluster.run_command("cluster", "heal", "power_loss", *sites)
    cluster.wait_for_repairs()


def read_deletes(session, cursor):
    """Returns the keys whose deletes follow cursor, or None if it has expired."""
    deleted_keys, is_caught_up, errors = set(), False, []
    while errors or not is_caught_up:
        try:
            cursor, changes, is_caught_up, errors = session.run_command("FEED", "READ", cursor)
            deleted_keys.update(key for key, _, value, _ in changes if value is None)
        except redis.RedisError as error:
            errors = [str(error)]
        if any("FEED_EXPIRED" in error for error in errors):
            return None
        time.sleep(0.1)
    return deleted_keys


def check_feed_retention(cluster):
    """A cursor gets every delete within its retention. Beyond it, it gets every delete or an error."""
    session, keys = Session(cluster), {f"catalog/k{index}" for index in range(500)}
    session.retry_command("MSET", *(part for key in keys for part in (key, "value")))
    time.sleep(3)
    [cursor] = session.retry_command("FEED", "CURSORS", "catalog", "NOW")
    session.retry_command("DEL", *keys)
    for total_minutes, must_succeed in [(45, True), (150, False)]:
        advance_time(cluster, total_minutes)
        deadline = time.monotonic() + PURGE_SECONDS
        while time.monotonic() < deadline:
            session.move_to_node(session.node_index + 1)
            session.retry_command("SET", f"orders/filler{session.node_index}", "value")
            deleted_keys = read_deletes(session, cursor)
            counts[f"cursors {'expired' if deleted_keys is None else 'read'} after {total_minutes} minutes"] += 1
            check_condition(deleted_keys == keys or deleted_keys is None and not must_succeed, "a cursor misses no delete",
                            f"after {total_minutes} minutes: {deleted_keys and len(deleted_keys)} of {len(keys)}")
            time.sleep(1)
        log_event(f"the last read after {total_minutes} minutes had {deleted_keys and len(deleted_keys)} deletes")
    check_condition(deleted_keys is None, "a cursor expires", "after 150 minutes")


def main():
    with Cluster(TOPOLOGY) as cluster:
        tasks = [lambda index=index: acquire_locks(cluster, index) for index in range(10)]
        tasks += [lambda index=index: change_expiries(cluster, index) for index in range(40)]
        tasks.append(lambda: inject_faults(cluster, random.Random(int(sys.argv[1])), int(sys.argv[2])))
        run_in_parallel(lambda task: task(), tasks)
        check_leases()
        check_final_values(cluster)
        check_feed_retention(cluster)
        check_final_values(cluster)


main()
