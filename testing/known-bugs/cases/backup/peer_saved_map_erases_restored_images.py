"""All volumes are lost, and three nodes return from machine images that precede an add-node. The added nodes' saved map erases rows.

--control leaves out the change.
"""

import os
import shutil
import time

from process_cluster import HarnessError, describe_result, list_independent_sites, print_step, run_reproduction
from topology_support import fetch_topology_status, start_added_nodes, wait_until_complete

KEYS = [f"listings/{index}" for index in range(200)]


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", "", "MSET", *(part for key in KEYS for part in (key, "value")))
    time.sleep(3)
    os.environ["CAUSALKV_JAVA_OPTS"] = "-Xmx384m -XX:TieredStopAtLevel=1"
    old_names = list(cluster.nodes)
    cluster.kill_nodes(*old_names)
    for name in old_names:
        for part in ("data", "started"):
            shutil.copytree(cluster.get_path(name, part), cluster.get_path(name, f"{part}.snapshot"))
    cluster.start_nodes(*old_names)
    cluster.wait_until_ready()
    if not arguments.control:
        addresses = [f"--address={site}=127.0.0.1:{cluster.base_port + 4 * (3 + index)}" for index, site in enumerate(cluster.sites)]
        cluster.run_command("topology", "add-node", *cluster.sites, *addresses, "--no-wait")
        start_added_nodes(cluster, fetch_topology_status(cluster))
        wait_until_complete(cluster, 150)
    cluster.require_redis("s1", "", "SET", "listings/later", "value")
    time.sleep(3)
    print_step("all volumes are lost, and the snapshots are restored")
    cluster.kill_nodes(*cluster.nodes)
    for name in cluster.nodes:
        cluster.delete_directory(name)
    for name in old_names:
        cluster.clear_memory(name)
        cluster.delete_directory(name, "started")
        for part in ("data", "started"):
            shutil.copytree(cluster.get_path(name, f"{part}.snapshot"), cluster.get_path(name, part))
        node = cluster.get_node(name)
        node["command"] = ["bin/causalkv", "node", "--config", node["command"][-1], "--restored"]
    cluster.start_nodes(*cluster.nodes)
    time.sleep(15)
    for _ in range(6):
        if (result := cluster.run_command("accept-loss", "--all", check=False)).returncode == 0:
            break
        time.sleep(4)
    print_step(f"accept-loss: {describe_result(result)}")
    if cluster.wait_until_ready(old_names):
        raise HarnessError("the nodes are not ready after accept-loss")
    absent_count = cluster.require_redis("s1", "", "MGET", *KEYS)[0].count(None)
    print_step(f"{absent_count} of {len(KEYS)} keys, which all three snapshots have, are absent")
    return absent_count > 0


run_reproduction(detect_violation, list_independent_sites(3))
