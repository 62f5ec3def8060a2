"""A session writes while the only running nodes follow rebooted clocks that are one hour ahead. Those nodes lose their hosts and
volumes. After the recovery and accept-loss, the session must be able to write with its token. --control keeps all clocks correct."""

from process_cluster import describe_result, list_independent_sites, print_step, run_reproduction

LOST_SITES = ["s1", "s2", "s3"]
KEY = "listings@s1/key"


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", "", "SET", KEY, "initial")
    cluster.kill_nodes(*cluster.sites)
    for site in LOST_SITES:
        cluster.clear_memory(site)
    cluster.clock_skews_ms = {} if arguments.control else dict.fromkeys(LOST_SITES, 3_600_000)
    cluster.write_rules()
    cluster.start_nodes(*LOST_SITES)
    cluster.wait_until_ready(LOST_SITES)
    token = cluster.require_redis("s1", "", "SET", KEY, "first")[1]
    cluster.kill_nodes(*LOST_SITES)
    for site in LOST_SITES:
        cluster.clear_memory(site)
        cluster.unmount_volume(site)
        cluster.delete_directory(site, "started")
    cluster.clock_skews_ms = {}
    cluster.write_rules()
    cluster.start_nodes(*cluster.sites)
    cluster.wait_until_ready(timeout_s=15)
    print_step("accept-loss: " + describe_result(cluster.run_command("accept-loss", "--all", check=False)))
    cluster.require_redis("s1", "", "SET", KEY, "new session")
    reply, _ = cluster.retry_redis("s1", token, "SET", KEY, "second", timeout_s=10)
    print_step(f"a new session has written the key, and the earlier session gets {reply!r}")
    return reply != "OK"


run_reproduction(detect_violation, list_independent_sites(5))
