"""A site reboots while a node of another site, with which it shares no shard of the key, has a slow disk. No node is down.

Redis writes without a token must work at the rebooted site. --control leaves the slow disk out.
"""

import time

from process_cluster import list_independent_sites, print_step, run_cli, run_reproduction
from resp_client import ErrorReply

PREFIX = "listings@s1"
KEY = f"{PREFIX}/key"


def detect_violation(cluster, arguments):
    slow_site = [site for site in cluster.sites if site not in cluster.replica_sites[PREFIX]][-1]
    cluster.require_redis("s1", None, "SET", KEY, "saved")
    if not arguments.control:
        run_cli("cluster", "fault", "--directory", cluster.directory, "--latency-ms", arguments.latency_ms, "slow_disk",
                f"site:{slow_site}")
    time.sleep(8)
    cluster.require_redis("s1", None, "SET", KEY, "before the reboot")
    cluster.kill_nodes("s1")
    cluster.clear_memory("s1")
    cluster.start_nodes("s1")
    print_step(f"s1 has rebooted; not ready: {cluster.wait_until_ready(timeout_s=20)}")
    token_reply, _ = cluster.require_redis("s1", "", "SET", f"{PREFIX}/other", "value")
    reply, _ = cluster.retry_redis("s1", None, "SET", KEY, "next", timeout_s=45)
    print_step(f"SET with a token: {token_reply!r}; without one: {reply}")
    print_step(f"GET without a token: {cluster.run_redis('s1', None, 'GET', KEY)[0]}")
    return isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(5), latency_ms=300)
