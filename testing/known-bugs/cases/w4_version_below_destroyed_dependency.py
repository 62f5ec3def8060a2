"""A site's Redis session writes a key while the only running nodes follow rebooted clocks that are one hour ahead. They lose
their hosts, and restart without their volumes. The session writes the key again, and that write must have the higher version, and
must win when the volumes return. --control keeps all clocks correct."""

import json
import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_cli, run_reproduction

REBOOTED_SITES = ["s2", "s3", "s4"]
LOST_SITES = ["s1", *REBOOTED_SITES]


def read_version(cluster, key):
    return json.loads(run_cli("get", "--seed", f"127.0.0.1:{cluster.get_node('s1')['port']}", "--json", key))["version"]


def detect_violation(cluster, arguments):
    key = "listings@s1/key"
    cluster.require_redis("s1", None, "SET", key, "initial")
    cluster.kill_nodes(*cluster.sites)
    for site in REBOOTED_SITES:
        cluster.clear_memory(site)
    cluster.clock_skews_ms = {} if arguments.control else dict.fromkeys(LOST_SITES, 3_600_000)
    cluster.write_rules()
    cluster.start_nodes(*REBOOTED_SITES)
    cluster.wait_until_ready(REBOOTED_SITES)
    cluster.start_nodes("s1")
    cluster.wait_until_ready(LOST_SITES)
    cluster.require_redis("s1", None, "SET", key, "first")
    first_version = read_version(cluster, key)
    cluster.kill_nodes(*LOST_SITES)
    for site in LOST_SITES:
        cluster.clear_memory(site)
        cluster.unmount_volume(site)
        cluster.delete_directory(site, "started")
    cluster.clock_skews_ms = {}
    cluster.write_rules()
    cluster.start_nodes(*cluster.sites)
    cluster.wait_until_ready(timeout_s=15)
    print_step("accept-loss: " + " ".join(run_cli("accept-loss", "--all", "--seed", f"127.0.0.1:{cluster.base_port}", check=False).split()))
    reply, _ = cluster.retry_redis("s1", None, "SET", key, "second", timeout_s=30)
    if reply != "OK":
        print_step(f"the second write was refused: {reply!r}")
        return False
    second_version = read_version(cluster, key)
    print_step(f"the site's session wrote 'first' with {first_version}, then 'second' with {second_version}")
    for site in LOST_SITES:
        cluster.kill_nodes(site)
        cluster.remount_volume(site)
        cluster.start_nodes(site)
        cluster.wait_until_ready([site], 30)
        time.sleep(5)
    replies = {site: cluster.retry_redis(site, None, "GET", key, timeout_s=5)[0] for site in cluster.sites}
    print_step(f"with the volumes remounted, the sites read {replies}")
    return (str(second_version) < str(first_version)
            or any(reply != "second" and not isinstance(reply, ErrorReply) for reply in replies.values()))


run_reproduction(detect_violation, list_independent_sites(5))
