"""Two of four independent sites reboot with wall clocks ten minutes BEHIND while they are cut off from the other two.
A session that crosses to the other side must be able to write. --control keeps the clocks correct."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", "", "SET", "messages@s1/initial", "value")
    time.sleep(2)
    cluster.isolate_sites("s1", "s2")
    cluster.kill_nodes("s1", "s2")
    cluster.clear_memory("s1")
    cluster.clear_memory("s2")
    cluster.clock_skews_ms = {} if arguments.control else {"s1": arguments.skew_ms, "s2": arguments.skew_ms}
    cluster.write_rules()
    cluster.start_nodes("s1", "s2")
    cluster.wait_until_ready(["s1", "s2"], 30)
    token = cluster.require_redis("s1", "", "SET", "messages@s1/first", "value")[1]
    cluster.require_redis("s3", "", "SET", "messages@s3/other", "value")
    time.sleep(4)
    reply, _ = cluster.retry_redis("s3", token, "SET", "messages@s3/second", "value", timeout_s=10)
    print_step(f"the session that wrote at s1 writes at s3: {reply!r}")
    return reply != "OK"


run_reproduction(detect_violation, list_independent_sites(4), skew_ms=-600_000)
