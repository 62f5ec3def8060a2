"""A site's links to all replicas of one shard fail. Its clients then list a keyspace that has no regions.

Another keyspace, which is never used, excludes the site's region. With --control that keyspace has no regions.
"""

import sys
import time

from process_cluster import print_step, run_reproduction
from resp_client import ErrorReply

TOPOLOGY = f"""name: two-regions
sites: {{eu1: {{region: europe}}, eu2: {{region: europe}}, eu3: {{region: europe}}, us1: {{region: america}}, us2: {{region: america}}}}
keyspaces:
  listings: {{replicas: 3}}
  profiles: {{replicas: 3{"" if "--control" in sys.argv else ", regions: [europe]"}}}
default_keyspace: {{replicas: 3}}
"""


def detect_violation(cluster, _):
    prefix, replica_sites = next(
        (prefix, sites) for prefix, sites in cluster.replica_sites.items() if prefix.startswith("listings@eu") and "us1" not in sites)
    key = f"{prefix}/item"
    cluster.require_redis("eu1", "", "SET", key, "value")
    cluster.drop_links(["us1"], replica_sites)
    print_step(f"the links between us1 and {replica_sites} have failed")
    time.sleep(4)
    failed_count = 0
    for _ in range(3):
        value, _ = cluster.require_redis("us1", "", "GET", key)
        keys, _ = cluster.run_redis("us1", "", "KEYS", "listings@*")
        page, _ = cluster.run_redis("us1", "", "SCAN", 0, "MATCH", "listings@*", "COUNT", 1000)
        print_step(f"GET: {value!r}; KEYS: {keys!r}; SCAN: {page!r}")
        failed_count += isinstance(keys, ErrorReply) and isinstance(page, ErrorReply)
        time.sleep(2)
    return failed_count == 3


run_reproduction(detect_violation, TOPOLOGY)
