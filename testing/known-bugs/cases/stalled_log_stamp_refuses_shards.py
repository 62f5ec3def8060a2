"""The disk of s2 is full, and the processes of the other nodes restart with intact disks and correct clocks.
Redis reads without a token at s2 must go on, and a reader of its write must be served an unchanged key.
--control restarts those nodes one at a time, which keeps the time origin."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction

UNCHANGED_KEY = "listings@s1/unchanged"
WRITTEN_KEY = "listings@s3/written"


def detect_violation(cluster, arguments):
    cluster.require_redis("s2", None, "SET", UNCHANGED_KEY, "value")
    time.sleep(2)
    cluster.disk_faults["s2"] = "FULL"
    cluster.write_rules()
    time.sleep(5)
    cluster.require_redis("s2", None, "GET", UNCHANGED_KEY)
    for sites in [["s1"], ["s3"], ["s4"]] if arguments.control else [["s1", "s3", "s4"]]:
        cluster.kill_nodes(*sites)
        cluster.start_nodes(*sites)
        print_step(f"restarted {sites}; not ready: {cluster.wait_until_ready(sites)}")
        time.sleep(3)
    time.sleep(2)
    for value in ("first", "second", "third"):
        print_step(f"SET without a token at s2: {cluster.retry_redis('s2', None, 'SET', WRITTEN_KEY, value, timeout_s=5)[0]!r}")
        time.sleep(1.5)
    time.sleep(3)
    site_reply = cluster.retry_redis("s2", None, "GET", UNCHANGED_KEY, timeout_s=4)[0]
    written_reply, token = cluster.run_redis("s3", "", "GET", WRITTEN_KEY)
    reader_reply = cluster.retry_redis("s3", token, "GET", UNCHANGED_KEY, timeout_s=4)[0]
    print_step(f"the unchanged key without a token at s2: {site_reply!r}")
    print_step(f"a new session at s3 reads {written_reply!r}, and then the unchanged key: {reader_reply!r}")
    print_step(f"another new session at s3 reads the unchanged key: {cluster.run_redis('s3', '', 'GET', UNCHANGED_KEY)[0]!r}")
    return isinstance(site_reply, ErrorReply) or isinstance(reader_reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(4))
