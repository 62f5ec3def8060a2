"""A session writes and reads on one side of a partition, that side fails, and the session writes on the other side.
A new session must see that write, and must then be refused its dependency. --control leaves out the partition."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

DEPENDENCY_KEY = "messages@s1/message"
KEY = "messages@s3/edit"


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", "", "SET", DEPENDENCY_KEY, "old")
    time.sleep(2)
    if not arguments.control:
        cluster.isolate_sites("s1", "s2")
    time.sleep(4)
    token = cluster.require_redis("s1", "", "SET", DEPENDENCY_KEY, "new")[1]
    time.sleep(3)
    token = cluster.require_redis("s1", token, "GET", DEPENDENCY_KEY)[1]
    cluster.kill_nodes("s1", "s2")
    cluster.heal_links()
    time.sleep(4)
    cluster.require_redis("s3", token, "SET", KEY, "value")
    is_violated = False
    for delay_s in (3, 7):
        time.sleep(delay_s)
        for site in ("s3", "s4"):
            value, reader_token = cluster.require_redis(site, "", "GET", KEY)
            dependency = cluster.run_redis(site, reader_token, "GET", DEPENDENCY_KEY)[0]
            unrelated = cluster.run_redis(site, "", "GET", DEPENDENCY_KEY)[0]
            print_step(f"{site}: the write is {value!r}; its dependency is {dependency!r} for its reader"
                       f" and {unrelated!r} for a new session")
            is_violated |= value != "value" or isinstance(unrelated, ErrorReply)
            is_violated |= not isinstance(dependency, ErrorReply) and dependency != "new"
    return is_violated


run_reproduction(detect_violation, list_independent_sites(4))
