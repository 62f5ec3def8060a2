"""Both survivors of a shard restart more than 256 times while its third replica is down. The shard must stay writable."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

KEY = "listings@s1/key"
SURVIVORS = ("s1", "s2")


def count_gaps(cluster, name):
    return cluster.read_log(name).count("event=gap_opened")


def detect_violation(cluster, arguments):
    _, token = cluster.require_redis("s1", "", "SET", KEY, "0")
    cluster.kill_nodes("s3")
    time.sleep(5)
    for restart_index in range(1, (arguments.control_restarts if arguments.control else arguments.restarts) + 1):
        cluster.kill_nodes(*SURVIVORS)
        cluster.start_nodes(*SURVIVORS)
        reply, token = cluster.retry_redis("s1", token, "SET", KEY, restart_index, timeout_s=45)
        if isinstance(reply, ErrorReply):
            print_step(f"restart {restart_index}: SET was refused for 45 s: {reply!r}")
            print_step(f"GET: {cluster.run_redis('s2', token, 'GET', KEY)[0]!r}")
            cluster.start_nodes("s3")
            print_step(f"after the start of s3, SET: {cluster.retry_redis('s1', token, 'SET', KEY, 'last', timeout_s=45)[0]!r}")
            print_step(f"nodes that are not ready: {cluster.wait_until_ready()}")
            return True
        if restart_index % 16 == 0:
            print_step(f"restart {restart_index}: token of {len(token)} characters; gaps {[count_gaps(cluster, s) for s in SURVIVORS]}")
    return False


run_reproduction(detect_violation, list_independent_sites(3), restarts=300, control_restarts=32)
