"""One node of a two-node site is down, and one node of another site, its third lease grantor, reboots. The running node of the first
site, which never restarted, must go on serving Redis writes without a token.
--control restarts only the process of that lease grantor."""

import time

from process_cluster import HarnessError, list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

DEAD_NODE, SURVIVOR = "s1/1", "s1/0"
KEY = "messages@s1/key"


def list_mirrored_site_ids(cluster, name):
    return {file.name.rpartition("-")[2] for file in cluster.get_path(name, "started").glob("*-site-*")}


def detect_violation(cluster, arguments):
    cluster.require_redis(SURVIVOR, None, "SET", KEY, "value")
    time.sleep(4)
    # The sites' ids follow the order of their names.
    grantor_names = [name for name in cluster.nodes if not name.startswith("s1/") and "0" in list_mirrored_site_ids(cluster, name)]
    if len(grantor_names) != 1:
        raise HarnessError(f"expected one lease grantor outside s1, but found {grantor_names}")
    cluster.kill_nodes(DEAD_NODE)
    time.sleep(5)
    print_step(f"{DEAD_NODE} is down; {SURVIVOR} reads {cluster.require_redis(SURVIVOR, None, 'GET', KEY)[0]!r}")
    cluster.kill_nodes(*grantor_names)
    if not arguments.control:
        cluster.clear_memory(grantor_names[0])
    cluster.start_nodes(*grantor_names)
    time.sleep(10)
    read_reply, _ = cluster.retry_redis(SURVIVOR, None, "GET", KEY, timeout_s=25)
    write_reply, _ = cluster.retry_redis(SURVIVOR, None, "SET", KEY, "next", timeout_s=12)
    token_reply, _ = cluster.require_redis(SURVIVOR, "", "SET", KEY, "last")
    print_step(f"{grantor_names[0]} has restarted; GET: {read_reply!r}; SET: {write_reply!r}; SET with a token: {token_reply!r}")
    return isinstance(read_reply, ErrorReply) or isinstance(write_reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(4), nodes_per_site=2)
