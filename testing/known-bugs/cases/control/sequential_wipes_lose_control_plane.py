"""Two voters get an empty disk, one after the other, and each is serving before the next stops. The control plane never returns.

--control waits 25 s between them.
"""

import time

from process_cluster import HarnessError, describe_result, list_independent_sites, print_step, run_reproduction
from topology_support import fetch_topology_status


def detect_violation(cluster, arguments):
    cluster.run_command("topology", "set-auto-replace", "20m")
    cluster.require_redis("s1", "", "SET", "listings/1", "value")
    leader, *followers = fetch_topology_status(cluster)["voters"]
    for name in (*followers, leader)[:arguments.wipe_count]:
        cluster.kill_nodes(name)
        cluster.delete_directory(name)
        cluster.start_nodes(name)
        if cluster.wait_until_ready():
            raise HarnessError(f"a node is not ready after the wipe of {name}")
        print_step(f"{name} has rebuilt its disk, and all nodes are ready")
        time.sleep(25 if arguments.control else 0)
    time.sleep(30)
    print_step("status: " + describe_result(cluster.run_command("status", "--check", check=False))[:100])
    result = cluster.run_command("topology", "set-auto-replace", "10m", check=False)
    print_step("topology: " + describe_result(result))
    return result.returncode != 0


run_reproduction(detect_violation, list_independent_sites(3), wipe_count=2)
