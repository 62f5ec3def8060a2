"""Of the two holders of a write, one restarts from an old disk image and the other with an empty disk.
The writer must get its value or an error. --control wipes both disks, which the cluster reports."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    key = "listings@s1/key"
    _, token = cluster.require_redis("s1", "", "SET", key, "old")
    time.sleep(2)
    cluster.kill_nodes("s3")
    time.sleep(2)
    cluster.copy_image("s1")
    time.sleep(2)
    _, token = cluster.require_redis("s1", token, "SET", key, "new")
    cluster.kill_nodes("s1", "s2")
    cluster.delete_directory("s2")
    cluster.delete_directory("s1") if arguments.control else cluster.restore_image("s1")
    cluster.start_nodes("s1", "s2", "s3")
    print_step(f"restarted all nodes; not ready: {cluster.wait_until_ready(timeout_s=20)}")
    time.sleep(8)
    replies = {site: cluster.run_redis(site, token, "GET", key)[0] for site in cluster.sites}
    print_step(f"the writer of 'new' reads {replies}")
    return any(reply != "new" and not isinstance(reply, ErrorReply) for reply in replies.values())


run_reproduction(detect_violation, list_independent_sites(3))
