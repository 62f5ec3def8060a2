"""Two of four independent sites reboot with wall clocks two minutes ahead while they are cut off from the other two.
A session that crosses to the other side must be able to write. --control keeps the clocks correct."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    cluster.isolate_sites("s1", "s2")
    cluster.kill_nodes("s1", "s2")
    cluster.clear_memory("s1")
    cluster.clear_memory("s2")
    cluster.clock_skews_ms = {} if arguments.control else {"s1": 120_000, "s2": 120_000}
    cluster.write_rules()
    cluster.start_nodes("s1", "s2")
    cluster.wait_until_ready(["s1", "s2"], 30)
    token = cluster.retry_redis("s1", "", "SET", "messages@s1/first", "value", timeout_s=30)[1]
    cluster.require_redis("s3", "", "SET", "messages@s3/other", "value")
    time.sleep(4)
    reply, _ = cluster.retry_redis("s3", token, "SET", "messages@s3/second", "value", timeout_s=10)
    print_step(f"the session that wrote at s1 writes at s3: {reply!r}")
    cluster.heal_links()
    time.sleep(5)
    print_step(f"after the heal, with the same token: {cluster.retry_redis('s3', token, 'SET', 'messages@s3/second', 'value')[0]!r}")
    return reply != "OK"


run_reproduction(detect_violation, list_independent_sites(4))
