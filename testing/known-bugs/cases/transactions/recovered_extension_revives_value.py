"""The leader's link to one replica fails, and the leader crashes during PEXPIRE. That replica shows the key expire, and then return.

With --control the link stays up, so that both followers have the decision.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

TOPOLOGY = list_independent_sites(3) + "round_trip_ms: {s1: {s2: 250, s3: 250}, s2: {s3: 250}}\n"


def run_trial(cluster, key, is_control):
    cluster.require_redis("s1", "", "INCR", "logins@s1/warm-up")
    _, token = cluster.require_redis("s1", "", "SET", key, "alice", "PX", 4000)
    time.sleep(cluster.require_redis("s1", token, "PTTL", key)[0] / 1000 - 0.6)
    if not is_control:
        cluster.drop_links(["s1"], ["s3"])
    time.sleep(0.1)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(cluster.run_redis, "s1", token, "PEXPIRE", key, 60_000)
        time.sleep(0.19)
        cluster.kill_nodes("s1")
    values, deadline = [], time.monotonic() + 5
    while time.monotonic() < deadline:
        value, token = cluster.run_redis("s3", token, "GET", key)
        values += [] if isinstance(value, ErrorReply) else [value]
        time.sleep(0.02)
    distinct_values = [value for value, _ in itertools.groupby(values)]
    print_step(f"one session at s3 read {distinct_values}")
    return None in distinct_values[:-1]


def detect_violation(cluster, arguments):
    for index in range(3):
        if run_trial(cluster, f"logins@s1/user{index}", arguments.control):
            return True
        cluster.heal_links()
        cluster.start_nodes("s1")
        cluster.wait_until_ready()
        time.sleep(5)
    return False


run_reproduction(detect_violation, TOPOLOGY)
