"""A client's links to two of a key's three replicas fail. The third has under 512 MiB free, so it refuses writes. Needs root.

With --control the link to the third fails too.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply
from volume_support import enter_mount_namespace, fill_volumes, mount_volumes

KEY = "listings@s1/item"


def detect_violation(cluster, arguments):
    *healthy_sites, full_site = cluster.replica_sites["listings@s1"]
    site = next(site for site in cluster.sites if site not in cluster.replica_sites["listings@s1"])
    with mount_volumes(cluster, [full_site]):
        fill_volumes(cluster, [full_site], 400)
        cluster.require_redis(site, "", "SET", KEY, "before")
        cluster.drop_links([site], healthy_sites + [full_site] * arguments.control)
        time.sleep(4)
        replies = []
        for _ in range(6):
            replies.append(cluster.run_redis(site, "", "SET", KEY, "value")[0])
            other_reply, _ = cluster.run_redis(healthy_sites[0], "", "SET", KEY, "value")
            print_step(f"SET at {site}: {replies[-1]!r}; at {healthy_sites[0]}: {other_reply!r}")
            time.sleep(1)
    return all(isinstance(reply, ErrorReply) for reply in replies)


enter_mount_namespace()
run_reproduction(detect_violation, list_independent_sites(5))
