"""The nodes, the faults and the workload of a run. All hosts read them from copies of one directory."""

import dataclasses
import json
import pathlib
import random
import re
import subprocess

HOME = pathlib.Path(__file__).resolve().parent.parent.parent
LAUNCHER = HOME / "bin/causalkv"
TOPOLOGY_TEXT = (HOME / "workloads/topology.yaml").read_text()
SITES = re.findall(r"^  (\w+): \{region:", TOPOLOGY_TEXT, re.MULTILINE)
# The Redis clients write this keyspace, and the feed consumer mirrors it.
FEED_KEYSPACE = "catalog"
DURATION_SECONDS = 170
OUTAGE_SECOND = 30
HEAL_SECONDS_BY_GROUP = {"power-na": 55, "fiber-eu": 115}
LAST_HEAL_SECOND = max(HEAL_SECONDS_BY_GROUP.values())
SLOW_DISK_MS = 900


@dataclasses.dataclass(frozen=True)
class Fault:
    action: str
    target: str
    node_ids: list
    start_second: int
    end_second: int

    def format_yaml(self):
        latency = f", latency_ms: {SLOW_DISK_MS}" if self.action == "slow_disk" else ""
        return (f"  - {{at_s: {self.start_second}, for_s: {self.end_second - self.start_second}, "
                f'action: {self.action}, target: "{self.target}"{latency}}}\n')


class Plan:
    def __init__(self, directory):
        self.directory = directory
        document = json.loads((directory / "plan.json").read_text())
        self.cluster_id = document["cluster_id"]
        self.nodes = document["nodes"]
        self.faults = [Fault(**fault) for fault in document["faults"]]

    def find_node_ids(self, action, second):
        return {node_id for fault in self.faults if fault.action == action and fault.start_second <= second < fault.end_second
                for node_id in fault.node_ids}

    def format_seeds(self):
        """Returns the addresses of a few nodes that have no fault."""
        faulty_ids = {node_id for fault in self.faults for node_id in fault.node_ids}
        return ",".join({node["site"]: "{host}:{port}".format(**node) for node in self.nodes if node["id"] not in faulty_ids}.values())


def draw_faults(nodes, seed):
    """1% of the nodes are dead, and half as many slow, until the last heal."""
    faults = []
    for group, heal_second in HEAL_SECONDS_BY_GROUP.items():
        sites = re.search(rf"^  {group}: \[(.*)\]", TOPOLOGY_TEXT, re.MULTILINE)[1].split(", ")
        node_ids = [node["id"] for node in nodes if node["site"] in sites]
        faults.append(Fault("power_loss", f"group:{group}", node_ids, OUTAGE_SECOND, heal_second))
    dead_count = max(1, len(nodes) // 100)
    for index, node in enumerate(random.Random(seed).sample(nodes, dead_count + max(2, dead_count // 2))):
        action = "power_loss" if index < dead_count else "slow_disk"
        faults.append(Fault(action, "node:{site}/{index}".format(**node), [node["id"]], 0, LAST_HEAL_SECOND))
    return faults


def write_plan(directory, hosts_text, seed, configure_options):
    directory.mkdir()
    (directory / "hosts.txt").write_text(hosts_text)
    (directory / "topology.yaml").write_text(
        TOPOLOGY_TEXT.replace("\nkeyspaces:\n", f"\nkeyspaces:\n  {FEED_KEYSPACE}: {{replicas: 3, change_feed_hours: 1}}\n"))
    document = json.loads(subprocess.run(
        [LAUNCHER, "cluster", "configure", "--topology", directory / "topology.yaml", "--hosts", directory / "hosts.txt",
         "--directory", directory / "config", "--data-directory", directory / "data", "--insecure", "--emulate-wan", "--json",
         *configure_options],
        check=True, stdout=subprocess.PIPE).stdout)
    faults = draw_faults(document["nodes"], seed)
    (directory / "plan.json").write_text(json.dumps({**document, "faults": [dataclasses.asdict(fault) for fault in faults]}))
    traffic = (HOME / "workloads/large-cluster.yaml").read_text().partition("\nfaults:\n")[0]
    (directory / "workload.yaml").write_text(
        re.sub(r"duration_s: \d+", f"duration_s: {DURATION_SECONDS}", traffic[traffic.index("name:"):])
        + "\ncheckout: {home: ap1, stock: 1000, listings: 200, buyers: 5000, rate_ops_s: 100}\nfaults:\n"
        + "".join(fault.format_yaml() for fault in faults))
