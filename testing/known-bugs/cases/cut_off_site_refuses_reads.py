"""Cuts one of five sites off, and reads a key that it stores on a Redis connection without a token.

With --control, no link is dropped.
"""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction

KEY = "listings@s1/item"


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", None, "SET", KEY, "saved")
    time.sleep(2)
    if not arguments.control:
        cluster.isolate_sites("s1")
    time.sleep(8)
    replies = [cluster.run_redis("s1", None, "GET", KEY)[0] for _ in range(3)]
    print_step(f"without a token: {replies}")
    print_step(f"with an empty token: {cluster.run_redis('s1', '', 'GET', KEY)[0]!r}")
    return all(isinstance(reply, ErrorReply) for reply in replies)


run_reproduction(detect_violation, list_independent_sites(5))
