"""R3, B2, with three failure groups:
the only node of a site is paused and cut off from the other nodes, and is replaced as dead. When it resumes, a tokenless
Redis connection to it must see the write that its successor has answered, or get an error. --control does not cut its links."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_cli, run_reproduction


def detect_violation(cluster, arguments):
    key = "listings@s1/key"
    seed = ("--seed", f"127.0.0.1:{cluster.get_node('s2')['port']}")
    cluster.require_redis("s1", None, "SET", key, "old")
    time.sleep(2)
    if not arguments.control:
        cluster.drop_links(["s1/0"], ["s1/1", "s2", "s3"])
    cluster.pause_nodes("s1")
    time.sleep(6)
    cluster.replace_node("s1", "s2")
    run_cli("topology", "wait", *seed, timeout_s=120)
    cluster.require_redis("s1/1", None, "SET", key, "new")
    print_step("s1/1 has replaced s1/0, and has answered SET 'new' in the site's session")
    if not arguments.control:
        # A Redis port reaches other replicas as a client of its site, so only a rule for the whole site cuts those links.
        cluster.isolate_sites("s1")
        cluster.drop_links(["s1/0"], ["s1"])
    cluster.resume_nodes("s1/0")
    time.sleep(4)
    reply, _ = cluster.retry_redis("s1/0", None, "GET", key, timeout_s=8)
    print_step(f"a tokenless connection to s1/0 reads {reply!r}")
    return reply != "new" and not isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(3))
