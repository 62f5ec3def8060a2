"""Three sites fail, and later all others. The three restart first, and then all others but one. No disk or clock is faulty.
With one node down, a new session must read an unchanged key that has two running replicas. --control restarts all six at once."""

import time

from process_cluster import print_step, run_reproduction
from resp_client import ErrorReply

UNCHANGED_KEY, RECENT_KEY = "listings@s1/unchanged", "listings@s3/recent"
TOPOLOGY = """name: two-regions
sites:
  s1: {region: west}
  s2: {region: west}
  s3: {region: west}
  s4: {region: west}
  s5: {region: east}
  s6: {region: east}
  s7: {region: east}
keyspaces:
  listings: {replicas: 3, regions: [west]}
default_keyspace: {replicas: 3, regions: [east]}
"""


def detect_violation(cluster, arguments):
    early_sites, late_sites = ["s3", "s5", "s6"], ["s1", "s4", "s7"]
    cluster.require_redis("s1", "", "SET", UNCHANGED_KEY, "value")
    time.sleep(2)
    cluster.kill_nodes(*early_sites)
    time.sleep(8)
    cluster.kill_nodes("s2", *late_sites)
    cluster.start_nodes(*early_sites, *(late_sites if arguments.control else []))
    print_step(f"restarted {early_sites}; not ready: {cluster.wait_until_ready(early_sites, 12)}")
    time.sleep(4)
    cluster.start_nodes(*late_sites)
    print_step(f"only s2 is down; not ready: {cluster.wait_until_ready(early_sites + late_sites, 20)}")
    cluster.require_redis("s4", "", "SET", RECENT_KEY, "value")
    time.sleep(15)
    is_violated = False
    for site in ("s1", "s4", "s7"):
        recent, token = cluster.run_redis(site, "", "GET", RECENT_KEY)
        unchanged, _ = cluster.run_redis(site, token, "GET", UNCHANGED_KEY)
        print_step(f"a new session at {site} reads the recent key: {recent!r}, and then the unchanged key: {unchanged!r}")
        is_violated |= isinstance(unchanged, ErrorReply)
    print_step(f"the site's session at s4 reads the unchanged key: {cluster.run_redis('s4', None, 'GET', UNCHANGED_KEY)[0]!r}")
    cluster.start_nodes("s2")
    print_step(f"after the start of s2, the last session reads {cluster.retry_redis('s4', token, 'GET', UNCHANGED_KEY, timeout_s=15)[0]!r}")
    return is_violated


run_reproduction(detect_violation, TOPOLOGY)
