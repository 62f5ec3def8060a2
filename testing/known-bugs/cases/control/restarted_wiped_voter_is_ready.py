"""Each of three voters gets an empty disk once all nodes are ready. Its process is restarted once, as soon as it serves.

The control plane must work afterwards. --control does not restart the wiped nodes.
"""

import time

from process_cluster import describe_result, list_independent_sites, print_step, run_reproduction, wait_until


def detect_violation(cluster, arguments):
    cluster.run_command("topology", "set-keyspace", "orders", "--replicas", 3)
    time.sleep(3)
    for site in cluster.sites:
        cluster.kill_nodes(site)
        cluster.delete_directory(site)
        log_length = len(cluster.read_log(site))
        cluster.start_nodes(site)
        if not arguments.control:
            wait_until(lambda: "event=joined_frontier" in cluster.read_log(site)[log_length:], 30)
            print_step(f"{site} serves; ready={cluster.is_ready(site)}")
            cluster.kill_nodes(site)
            cluster.start_nodes(site)
        print_step(f"{site} was wiped; not ready: {cluster.wait_until_ready(timeout_s=80)}")
    result = cluster.run_command("topology", "set-keyspace", "carts", "--replicas", 3, check=False)
    print_step(describe_result(result))
    return result.returncode != 0


run_reproduction(detect_violation, list_independent_sites(3))
