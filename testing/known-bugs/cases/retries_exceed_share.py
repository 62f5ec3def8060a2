"""A client with few operations retries far more often than the documented 20% of its requests.

All disks are full, so every replica refuses a write. One 'put' then causes more attempts than its first pass over the three replicas
and one more. With --control the disks are not full.
"""

import time
import urllib.request

from redis_port_support import THREE_SITES, print_step, run_reproduction

MAX_REFUSAL_COUNT = 6


def count_refusals(cluster):
    refusal_count = 0
    for node in cluster.nodes.values():
        with urllib.request.urlopen(f"http://127.0.0.1:{node['http_port']}/metrics", timeout=10) as response:
            lines = response.read().decode().splitlines()
        refusal_count += sum(float(line.split()[-1]) for line in lines if line.startswith("causalkv_refusals_total"))
    return refusal_count


def detect_violation(cluster, arguments):
    cluster.open_connection("site1-0").run_until_success("SET", "first", "1")
    if not arguments.control:
        cluster.run_cli("cluster", "fault", "disk_full", "site:site1", "site:site2", "site:site3")
    time.sleep(5)
    initial_count = count_refusals(cluster)
    cluster.run_cli("put", "carts/alice", "bicycle", check=False)
    time.sleep(2)
    refusal_count = count_refusals(cluster) - initial_count
    print_step(f"one put caused {refusal_count:.0f} refused attempts")
    return refusal_count > MAX_REFUSAL_COUNT


run_reproduction(detect_violation, THREE_SITES)
