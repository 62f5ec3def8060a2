"""DEL of a hash is refused while the newest write of one of its fields is unreachable, although its shard is writable.

A user writes a field that reaches only site1 and site2, which then fail. The user, now at site3, deletes the hash.
With --control the field reaches all four replicas before the failure.
"""

import time

from process_cluster import HarnessError, print_step, run_reproduction
from resp_client import ErrorReply

TOPOLOGY = """name: five-sites
sites:
  site1: {region: a}
  site2: {region: a}
  site3: {region: b}
  site4: {region: b}
  site5: {region: c}
default_keyspace: {replicas: 4}
round_trip_ms:
  site1: {site2: 10, site3: 400, site4: 400, site5: 450}
  site2: {site3: 400, site4: 400, site5: 450}
  site3: {site4: 30, site5: 200}
  site4: {site5: 200}
"""
HOLDER_SITES = ("site1", "site2")
MAX_ATTEMPTS = 5


def write_field_and_kill_holders(cluster, key, is_replicated):
    """Returns the session's token, or None if the write failed or its reachability differs from is_replicated."""
    cluster.require_redis("site1", None, "HSET", key, "helmet", "1")
    time.sleep(2)
    if not is_replicated:
        cluster.isolate_sites(*HOLDER_SITES)
        time.sleep(0.1)  # The nodes read the rules every 20 ms.
    reply, token = cluster.run_redis("site1", "", "HSET", key, "bicycle", "1")
    time.sleep(2 if is_replicated else 0)
    cluster.kill_nodes(*HOLDER_SITES)
    time.sleep(8)
    value, _ = cluster.run_redis("site3", token, "HGET", key, "bicycle")
    print_step(f"HSET {key}: {reply!r}; HGET after the failure: {value!r}")
    is_expected_value = value == "1" if is_replicated else isinstance(value, ErrorReply) and value.code == "REPLICA_BEHIND"
    return token if reply == 1 and is_expected_value else None


def detect_violation(cluster, arguments):
    for attempt in range(MAX_ATTEMPTS):
        key = f"carts@site1/user-{attempt}"
        if token := write_field_and_kill_holders(cluster, key, arguments.control):
            reply, _ = cluster.run_redis("site3", token, "DEL", key)
            print_step(f"DEL {key}: {reply!r}")
            return isinstance(reply, ErrorReply)
        cluster.heal_links()
        cluster.start_nodes(*HOLDER_SITES)
        cluster.wait_until_ready()
    raise HarnessError(f"the field had the wrong replicas in MAX_ATTEMPTS={MAX_ATTEMPTS} attempts")


run_reproduction(detect_violation, TOPOLOGY)
