"""Both holders of an acknowledged write start with empty disks, and the third replica, which lacks the write, cannot hear them.
A get of that key must be refused. --control lets the third replica hear them."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    key = "listings@s1/key"
    cluster.require_redis("s1", "", "SET", key, "old")
    time.sleep(2)
    cluster.isolate_sites("s3")
    time.sleep(3)
    cluster.require_redis("s1", "", "SET", key, "new")
    cluster.kill_nodes("s1", "s2")
    for site in ("s1", "s2"):
        cluster.delete_directory(site)
    if arguments.control:
        cluster.heal_links()
    cluster.start_nodes("s1", "s2")
    cluster.wait_until_ready(timeout_s=15)
    time.sleep(5)
    reply, _ = cluster.run_redis("s3", "", "GET", key)
    print_step(f"both disks that held 'new' are lost; a new session at s3 reads {reply!r}")
    return reply != "new" and not isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(3))
