"""Starts the nodes that a topology change adds, and reads the control plane's status."""

import json
from pathlib import Path

from process_cluster import HarnessError, wait_until


def fetch_topology_status(cluster):
    """Returns None if the control plane does not answer."""
    result = cluster.run_command("topology", "status", "--json", check=False)
    return json.loads(result.stdout) if result.returncode == 0 else None


def start_added_nodes(cluster, status):
    template = next(node for node in cluster.nodes.values() if node["id"] == 0)
    template_config = Path(template["command"][-1])
    for node in status["nodes"]:
        if node["name"] in cluster.nodes:
            continue
        directory = cluster.directory / "nodes" / node["name"].replace("/", "-")
        directory.mkdir(exist_ok=True)
        cluster.run_command("topology", "export-map", directory / "cluster-map.bin")
        (directory / "node.yaml").write_text(
            template_config.read_text().replace(str(template_config.parent), str(directory))
            .replace("node_id: 0", f"node_id: {node['id']}"))
        cluster.nodes[node["name"]] = dict(
            id=node["id"], site=node["name"].partition("/")[0], pid=0, port=node["port"], resp_port=node["port"] + 1,
            http_port=node["port"] + 2, log_file=directory / "node.log", data_directory=directory / "data",
            command=[*template["command"][:-1], str(directory / "node.yaml")])
        cluster.start_nodes(node["name"])


def add_nodes(cluster, site, *change):
    """Runs a change that adds one node to site, and starts that node."""
    cluster.run_command("topology", *change, "--address", f"{site}=127.0.0.1:{cluster.base_port + 4 * len(cluster.nodes)}", "--no-wait")
    start_added_nodes(cluster, fetch_topology_status(cluster))


def wait_until_complete(cluster, timeout_s=90):
    if not wait_until(lambda: (fetch_topology_status(cluster) or {}).get("complete"), timeout_s):
        raise HarnessError(f"the change is incomplete after {timeout_s} s: {fetch_topology_status(cluster)}")
