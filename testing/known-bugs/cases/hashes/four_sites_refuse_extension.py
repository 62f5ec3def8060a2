"""Two of four sites are down, and a key has two of its three replicas. EXPIRE fails as indeterminate, and the key expires.

--control kills only the site that has the key's replica.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction

KEY = "listings@s1/session"
HASH_KEY = "listings@s1/cart"


def detect_violation(cluster, arguments):
    replica_site = cluster.replica_sites["listings@s1"][-1]
    other_site = next(site for site in cluster.sites if site not in cluster.replica_sites["listings@s1"])
    _, token = cluster.require_redis("s1", "", "SET", KEY, "alice", "EX", 25)
    for command in (("HSET", HASH_KEY, "a", 1), ("EXPIRE", HASH_KEY, 1000)):
        _, token = cluster.require_redis("s1", token, *command)
    end_time = time.monotonic() + 27
    cluster.kill_nodes(replica_site, *([] if arguments.control else [other_site]))
    time.sleep(5)
    for command in (("HDEL", HASH_KEY, "a"), ("HSET", HASH_KEY, "b", 1)):
        reply, token = cluster.run_redis("s1", token, *command)
        print_step(f"{command} returns {reply!r}")
    while time.monotonic() < end_time:
        for command in (("INCR", "listings@s1/counter"), ("EXPIRE", KEY, 25)):
            start_time = time.monotonic()
            reply, token = cluster.run_redis("s1", token, *command)
            print_step(f"{command} returns {reply!r} after {time.monotonic() - start_time:.2f} s")
        time.sleep(2)
    value = cluster.require_redis("s1", token, "GET", KEY)[0]
    print_step(f"GET returns {value!r}; expected 'alice'")
    return value != "alice"


run_reproduction(detect_violation, list_independent_sites(4))
