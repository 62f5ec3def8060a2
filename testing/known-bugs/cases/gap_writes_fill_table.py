"""The writes in flight at each crash of a node stay in the unsettled table while a third replica is down, until every write is refused."""

import re
import threading
import time

from process_cluster import ProcessCluster, list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply, RespConnection

# The defaults of a host with 1 GiB (docs/deployment.md, Memory). max_unsettled_bytes is then 51 MiB.
HEAP_SIZE = "307m"
STORAGE_MEMORY = "205m"
VALUE = "x" * (1 << 20)


class DefaultSizeCluster(ProcessCluster):
    start_options = ("--heap", HEAP_SIZE, "--storage-memory", STORAGE_MEMORY)


def read_unsettled_mebibytes(cluster, site):
    return round(float(re.search(r"^causalkv_\w*unsettled_bytes\S* (\S+)", cluster.fetch_metrics(site), re.MULTILINE)[1]) / 2 ** 20)


def send_writes(connections, site):
    for index, connection in enumerate(connections):
        try:
            connection.send_command("SESSION", "RUN", "", 3, "SET", f"listings@s1/{site}-{index}", VALUE)
        except OSError:
            return
        time.sleep(0.008)


def crash_during_burst(cluster, write_count):
    connections = [RespConnection(cluster.get_node("s1")["resp_port"]) for _ in range(write_count)]
    cluster.drop_links(cluster.sites, ["s1"], is_two_way=False)
    time.sleep(0.05)
    threading.Thread(target=send_writes, args=(connections, "s1"), daemon=True).start()
    time.sleep(0.9)
    cluster.kill_nodes("s1")
    cluster.heal_links()
    cluster.start_nodes("s1")
    cluster.wait_until_ready(["s1"])
    time.sleep(5)


def detect_violation(cluster, arguments):
    if not arguments.control:
        cluster.kill_nodes("s3")
        time.sleep(5)
    for crash_index in range(1, arguments.crashes + 1):
        crash_during_burst(cluster, arguments.writes)
        unsettled = [read_unsettled_mebibytes(cluster, site) for site in ("s1", "s2")]
        reply, _ = cluster.retry_redis("s1", "", "SET", "listings@s1/probe", "value", timeout_s=40)
        print_step(f"after crash {crash_index}: unsettled MiB at s1 and s2 {unsettled}; small write, tried for up to 40 s: {reply!r}")
        if isinstance(reply, ErrorReply):
            cluster.start_nodes("s3")
            print_step(f"after the start of s3: {cluster.retry_redis('s1', '', 'SET', 'listings@s1/probe', 'value')[0]!r}")
            return True
    return False


run_reproduction(detect_violation, list_independent_sites(3), cluster_class=DefaultSizeCluster, writes=30, crashes=6)
