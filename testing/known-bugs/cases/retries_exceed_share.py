"""A client with few operations retries far more often than the documented 20% of its requests.

All disks are full, so every replica refuses a write. One 'put' then causes more attempts than its first pass over the three replicas
and one more. With --control the disks are not full.
"""

import time
from pathlib import Path

from process_cluster import print_step, run_reproduction

MAX_REFUSAL_COUNT = 6


def count_refusals(cluster):
    lines = [line for name in cluster.nodes for line in cluster.fetch_metrics(name).splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith("causalkv_refusals_total"))


def detect_violation(cluster, arguments):
    cluster.require_redis("site1", None, "SET", "first", "1")
    if not arguments.control:
        cluster.disk_faults = dict.fromkeys(cluster.sites, "FULL")
        cluster.write_rules()
    time.sleep(5)
    initial_count = count_refusals(cluster)
    cluster.run_command("put", "carts/alice", "bicycle", check=False)
    time.sleep(2)
    refusal_count = count_refusals(cluster) - initial_count
    print_step(f"one put caused {refusal_count:.0f} refused attempts")
    return refusal_count > MAX_REFUSAL_COUNT


run_reproduction(detect_violation, Path("workloads/three-sites.yaml").read_text())
