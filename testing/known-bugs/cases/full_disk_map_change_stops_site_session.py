"""The only node of a site has a full disk, and the operator makes a topology change. Reads without a token must go on at that site.
--change keyspace: the node has restarted while it was healthy, and has had no such command since. An unrelated keyspace is created.
--change add_node: the site gains a node, at which the reads are sent. --control leaves the change out, or for add_node the full disk."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

FULL_SITE = "s4"
KEY = "carts/key"


def fill_disk(cluster):
    cluster.disk_faults = {FULL_SITE: "FULL"}
    cluster.write_rules()
    time.sleep(4)


def is_refused_without_token(cluster, name):
    site_reply, session_reply = (cluster.run_redis(name, token, "GET", KEY)[0] for token in (None, ""))
    print_step(f"{name}: ready {cluster.is_ready(name)}; without a token {site_reply!r}; in a new session {session_reply!r}")
    return isinstance(site_reply, ErrorReply) and session_reply == "value"


def detect_violation(cluster, arguments):
    time.sleep(5)
    cluster.require_redis("s1", "", "SET", KEY, "value")
    name = FULL_SITE
    if arguments.change == "keyspace":
        cluster.kill_nodes(FULL_SITE)
        cluster.start_nodes(FULL_SITE)
        cluster.wait_until_ready()
        time.sleep(10)
        fill_disk(cluster)
        if not arguments.control:
            cluster.run_command("topology", "set-keyspace", "unrelated", "--replicas", "3", "--no-wait")
    else:
        if not arguments.control:
            fill_disk(cluster)
        cluster.add_node(FULL_SITE)
        name = f"{FULL_SITE}/1"
    time.sleep(30)
    is_refused = is_refused_without_token(cluster, name)
    time.sleep(10)
    return is_refused_without_token(cluster, name) and is_refused


run_reproduction(detect_violation, list_independent_sites(4), change="keyspace")
