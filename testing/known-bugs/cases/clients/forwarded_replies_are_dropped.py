"""A site's links to all replicas of a shard fail, so its requests are forwarded. 30 connections read values of 4 MiB, and one runs INCR.

With --control no link fails.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

VALUE_COUNT = 8
COUNTER_KEY = "listings@s1/counter"


def detect_violation(cluster, arguments):
    replica_sites = cluster.replica_sites["listings@s1"]
    site = next(site for site in cluster.sites if site not in replica_sites)
    for index in range(VALUE_COUNT):
        cluster.require_redis("s1", "", "SET", f"listings@s1/photo{index}", os.urandom(2 << 20).hex())
    if not arguments.control:
        cluster.drop_links([site], replica_sites)
    time.sleep(4)
    cluster.require_redis(site, "", "GET", COUNTER_KEY)
    time.sleep(1)
    initial_count, _ = cluster.require_redis(site, "", "INCR", COUNTER_KEY)
    deadline = time.monotonic() + 20

    def run_commands(index):
        command = ("INCR", COUNTER_KEY) if index == 0 else ("GET", f"listings@s1/photo{index % VALUE_COUNT}")
        counts = collections.Counter()
        while time.monotonic() < deadline:
            reply, _ = cluster.run_redis(site, "", *command)
            counts[command[0], reply.code if isinstance(reply, ErrorReply) else "OK"] += 1
            time.sleep(0.02)
        return counts

    with ThreadPoolExecutor(arguments.reader_count + 1) as pool:
        counts = sum(pool.map(run_commands, range(arguments.reader_count + 1)), collections.Counter())
    added_count = cluster.require_redis("s1", "", "INCRBY", COUNTER_KEY, 0)[0] - initial_count
    print_step(f"outcomes: {dict(counts)}; the counter has grown by {added_count}")
    return counts["INCR", "TIMEOUT"] > 0 and added_count > counts["INCR", "OK"]


run_reproduction(detect_violation, list_independent_sites(5), reader_count=30)
