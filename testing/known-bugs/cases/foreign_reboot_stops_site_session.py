"""One node of a two-node site is down, and one node of another site, its third registrar, reboots. The running node of the first
site, which never restarted, must go on serving Redis writes without a token.
--control restarts only the process of that registrar."""

import time

from process_cluster import ErrorReply, HarnessError, list_independent_sites, print_step, run_reproduction

DEAD_NODE, SURVIVOR = "s1/1", "s1/0"
KEY = "messages@s1/key"


def list_mirrored_site_ids(cluster, name):
    return {file.name.rpartition("-")[2] for file in cluster.get_path(name, "started").glob("*-site-*")}


def detect_violation(cluster, arguments):
    cluster.require_redis(SURVIVOR, None, "SET", KEY, "value")
    time.sleep(4)
    # The sites' ids follow the order of their names.
    registrars = [name for name in cluster.nodes if not name.startswith("s1/") and "0" in list_mirrored_site_ids(cluster, name)]
    if len(registrars) != 1:
        raise HarnessError(f"expected one registrar outside s1, but found {registrars}")
    cluster.kill_nodes(DEAD_NODE)
    time.sleep(5)
    print_step(f"{DEAD_NODE} is down; {SURVIVOR} reads {cluster.require_redis(SURVIVOR, None, 'GET', KEY)[0]!r}")
    cluster.kill_nodes(*registrars)
    if not arguments.control:
        cluster.clear_memory(registrars[0])
    cluster.start_nodes(*registrars)
    time.sleep(10)
    read_reply, _ = cluster.retry_redis(SURVIVOR, None, "GET", KEY, timeout_s=25)
    write_reply, _ = cluster.retry_redis(SURVIVOR, None, "SET", KEY, "next", timeout_s=12)
    token_reply, _ = cluster.require_redis(SURVIVOR, "", "SET", KEY, "last")
    print_step(f"{registrars[0]} has restarted; GET: {read_reply!r}; SET: {write_reply!r}; SET with a token: {token_reply!r}")
    return isinstance(read_reply, ErrorReply) or isinstance(write_reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(4), nodes_per_site=2)
