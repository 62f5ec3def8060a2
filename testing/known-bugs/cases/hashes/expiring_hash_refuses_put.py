"""A session depends on an unreachable write. Its put into a nonempty hash with an expiry is refused, although two replicas can store it.

--fault crash: two of four replicas fail with the session's last HMSET. --fault halves: the session writes another key, and
crosses between two live halves. With --control the hash has no expiry.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

KEY = "messages@s1/cart"


def detect_violation(cluster, arguments):
    replicas = cluster.replica_sites["messages@s1"]
    others = [site for site in cluster.sites if site not in replicas]
    _, token = cluster.require_redis(replicas[0], "", "HSET", KEY, "bicycle", 1, "helmet", 1)
    if not arguments.control:
        _, token = cluster.require_redis(replicas[0], token, "EXPIRE", KEY, 86_400)
    time.sleep(2)
    if arguments.fault == "halves":
        cluster.drop_links([*replicas[:2], others[0]], [*replicas[2:], others[1]])
        time.sleep(5)
    else:
        cluster.drop_links(replicas[:2], [*replicas[2:], *others])
        time.sleep(0.2)
    _, token = cluster.require_redis(replicas[0], token, "HMSET", KEY + "-other" * (arguments.fault == "halves"), "lamp", 1, "bell", 1)
    if arguments.fault != "halves":
        cluster.kill_nodes(*replicas[:2])
    time.sleep(6)
    if arguments.fault == "halves":
        _, token = cluster.require_redis(replicas[0], token, "SET", KEY + "-other", 1)
    print_step(f"HMSET of a new session at {replicas[2]}: {cluster.run_redis(replicas[2], '', 'HMSET', KEY, 'pump', 1)[0]!r}")
    print_step(f"SET of another key by the session: {cluster.run_redis(replicas[2], token, 'SET', KEY + '2', 1)[0]!r}")
    reply, _ = cluster.retry_redis(replicas[2], token, "HMSET", KEY, "lock", 1, timeout_s=15)
    print_step(f"HMSET by the session, repeated for up to 15 s: {str(reply)}")
    return isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(6), fault="crash")
