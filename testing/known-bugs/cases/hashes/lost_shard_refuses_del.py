"""Two replicas of a shard lose their disks. It takes SET and HDEL, but refuses DEL, even of a string that was written since.

With --control only one replica loses its disk.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

KEY = "messages@s1/login"


def detect_violation(cluster, arguments):
    replicas = cluster.replica_sites["messages@s1"]
    cluster.require_redis(replicas[0], "", "SET", KEY, "alice")
    time.sleep(2)
    cluster.kill_nodes(*replicas[:2])
    for site in replicas[:1 if arguments.control else 2]:
        cluster.delete_directory(site)
    cluster.start_nodes(*replicas[:2])
    time.sleep(15)
    token = ""
    for command in (("SET", KEY, "bob"), ("HDEL", KEY + "-hash", "field"), ("DEL", KEY)):
        reply, token = cluster.retry_redis(replicas[2], token, *command)
        print_step(f"{command[0]} returned {reply!r}")
        if isinstance(reply, ErrorReply):
            return command[0] == "DEL"
    return False


run_reproduction(detect_violation, list_independent_sites(4))
