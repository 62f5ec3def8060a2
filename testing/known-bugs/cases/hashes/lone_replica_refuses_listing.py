"""Of three sites with two nodes each, two lose one node. KEYS fails, although no key has an expiry.

--control kills both whole sites.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply


def detect_violation(cluster, arguments):
    for index in range(20):
        cluster.require_redis("s1", "", "SET", f"key{index}", 1)
    time.sleep(3)
    cluster.kill_nodes(*(("s2/0", "s2/1", "s3/0", "s3/1") if arguments.control else ("s2/0", "s3/0")))
    time.sleep(15)
    reply, _ = cluster.run_redis("s1", "", "KEYS", "key*")
    print_step(f"KEYS returns {reply}")
    return isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(3), 2)
