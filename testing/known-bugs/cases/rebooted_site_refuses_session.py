"""The only node of a site reboots while another replica of its shard is down. A Redis connection without a token must then read a
key that two running replicas hold. With --control, only the process restarts."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply


def detect_violation(cluster, arguments):
    prefix = "listings@s1"
    origin, follower, _ = cluster.replica_sites[prefix]
    key = f"{prefix}/key"
    cluster.require_redis(origin, None, "SET", key, "saved")
    time.sleep(2)
    cluster.kill_nodes(follower)
    time.sleep(6)
    cluster.kill_nodes(origin)
    if not arguments.control:
        cluster.clear_memory(origin)
    cluster.start_nodes(origin)
    cluster.wait_until_ready([origin], 20)
    token_reply, _ = cluster.retry_redis(origin, "", "GET", key)
    reply, _ = cluster.retry_redis(origin, None, "GET", key, timeout_s=12)
    print_step(f"{follower} is down; with a token {origin} reads {token_reply!r}, and without one {reply!r}")
    return token_reply == "saved" and isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(4))
