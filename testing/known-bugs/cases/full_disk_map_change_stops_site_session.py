"""The only node of a site has a full disk, and the operator makes a topology change. Reads without a token must go on at that site.
--change keyspace: the node has restarted while it was healthy, and has had no such command since. An unrelated keyspace is created.
--change add_node: the site gains a node, at which the reads are sent. --control leaves the change out, or for add_node the full disk."""

import json
import time

from process_cluster import ErrorReply, HarnessError
from release_deployment import NEW_RELEASE, format_topology, print_step, run_reproduction

SITES = [f"s{number}" for number in range(1, 5)]
FULL_NAME = "s4/0"
KEY = "carts/key"


def fill_disk(deployment):
    rules = {"dropped_links": [], "clock_skew_millis": {}, "disk_faults": {str(deployment.nodes[FULL_NAME]["id"]): "FULL"}}
    (deployment.root / "rules.tmp").write_text(json.dumps(rules))
    (deployment.root / "rules.tmp").rename(deployment.root / "emulation.json")
    time.sleep(4)


def is_refused_without_token(deployment, name):
    with deployment.connect_redis(name) as connection:
        site_reply = connection.run_command("GET", KEY)
    (session_reply,), _ = deployment.run_redis(name, None, ("GET", KEY))
    print_step(f"{name}: ready {deployment.is_ready(name)}; without a token {site_reply!r}; in a new session {session_reply!r}")
    return isinstance(site_reply, ErrorReply) and session_reply == "value"


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(len(SITES)), SITES)
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(5)
    if (replies := deployment.run_redis("s1/0", None, ("SET", KEY, "value"))[0]) != ["OK"]:
        raise HarnessError(f"SET failed: {replies}")
    name = FULL_NAME
    if arguments.change == "keyspace":
        deployment.restart_node(FULL_NAME)
        time.sleep(10)
        fill_disk(deployment)
        if not arguments.control:
            deployment.run_command("topology", "set-keyspace", "unrelated", "--replicas", "3", "--no-wait")
    else:
        if not arguments.control:
            fill_disk(deployment)
        (name,) = deployment.submit_change("add-node", "s4", new_sites=["s4"])
    time.sleep(30)
    is_refused = is_refused_without_token(deployment, name)
    time.sleep(10)
    return is_refused_without_token(deployment, name) and is_refused


run_reproduction(detect_violation, change="keyspace")
