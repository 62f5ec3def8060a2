"""The only node of a site restarts from an image of its data and 'started' directories, while the nodes that have
heard from it since are down. A tokenless Redis connection must get the site's last write or an error.
--control restores only the data directory."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    prefix = "listings@s1"
    origin, follower, third = cluster.replica_sites[prefix]
    (outsider,) = set(cluster.sites) - {origin, follower, third}
    key = f"{prefix}/key"
    parts = ("data",) if arguments.control else ("data", "started")
    cluster.require_redis(origin, None, "SET", key, "old")
    time.sleep(2)
    cluster.kill_nodes(third, outsider)
    time.sleep(3)
    cluster.copy_image(origin, parts)
    time.sleep(4)
    cluster.require_redis(origin, None, "SET", key, "new")
    cluster.kill_nodes(origin, follower)
    cluster.restore_image(origin, parts)
    cluster.start_nodes(origin, third, outsider)
    print_step(f"{origin} has old {parts}, {follower} is down; not ready: {cluster.wait_until_ready([origin, third, outsider], 20)}")
    reply, _ = cluster.retry_redis(origin, None, "GET", key, timeout_s=12)
    print_step(f"after SET 'new', the session of site {origin} reads {reply!r}")
    return reply != "new" and not isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(4))
