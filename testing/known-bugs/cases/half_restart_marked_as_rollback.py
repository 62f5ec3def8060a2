"""All nodes of one half of a partition restart, while the other half fences one of them. One of its peers fails before the heal.
No disk or clock is faulty. With one node down, a new session must read an unchanged key that has two running replicas.
--control restarts only the fenced node."""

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
    cluster.require_redis("s1", "", "SET", UNCHANGED_KEY, "value")
    time.sleep(2)
    isolated_sites = ["s3", "s5", "s6", "s7"]
    cluster.isolate_sites(*isolated_sites)
    time.sleep(6)
    restarted_sites = ["s3"] if arguments.control else isolated_sites
    cluster.kill_nodes(*restarted_sites)
    cluster.start_nodes(*restarted_sites)
    print_step(f"restarted {restarted_sites}; not ready: {cluster.wait_until_ready(restarted_sites, 25)}")
    time.sleep(6)
    print_step(f"s3 has opened {cluster.read_log('s3').count('event=gap_opened')} gaps")
    cluster.kill_nodes("s2")
    time.sleep(2)
    cluster.heal_links()
    time.sleep(5)
    cluster.require_redis("s4", "", "SET", RECENT_KEY, "value")
    time.sleep(10)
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
