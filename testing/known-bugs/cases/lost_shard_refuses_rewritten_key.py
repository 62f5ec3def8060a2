"""Two disks of a shard are lost. A session that wrote while the third replica was cut off rewrites a key, and cannot read it.

--control leaves the cut out.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction

KEY = "listings@s1/key"


def detect_violation(cluster, arguments):
    *lost_sites, survivor_site = cluster.replica_sites["listings@s1"]
    site = next(site for site in cluster.sites if site not in cluster.replica_sites["listings@s1"])
    _, token = cluster.require_redis(site, "", "SET", KEY, "old")
    time.sleep(2)
    if not arguments.control:
        cluster.isolate_sites(survivor_site)
    time.sleep(4)
    _, token = cluster.require_redis(site, token, "SET", KEY, "new")
    time.sleep(2)
    _, token = cluster.require_redis(site, token, "GET", KEY)
    cluster.kill_nodes(*lost_sites)
    for name in lost_sites:
        cluster.delete_directory(name)
    cluster.heal_links()
    cluster.start_nodes(*lost_sites)
    time.sleep(20)
    _, token = cluster.require_redis(site, token, "SET", KEY, "rewritten")
    time.sleep(3)
    reply, _ = cluster.retry_redis(site, token, "GET", KEY, timeout_s=10)
    print_step(f"the writer reads {reply}")
    return reply != "rewritten"


run_reproduction(detect_violation, list_independent_sites(5))
