"""A node reboots from an image with all reachable clocks behind, while the other holder of an acknowledged write is down.
The nodes had restarted once after the image, so the writer's token has a time origin above the new one.
The writer must get its value or an error. --control leaves out that earlier restart."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    cluster.image_parts = ("data", "started")
    prefix = "listings@s1"
    origin, holder, third = cluster.replica_sites[prefix]
    (outsider,) = set(cluster.sites) - {origin, holder, third}
    key = f"{prefix}/key"
    cluster.require_redis(origin, "", "SET", key, "old")
    time.sleep(2)
    cluster.kill_nodes(third, outsider)
    time.sleep(3)
    cluster.copy_image(origin)
    image_time = time.monotonic()
    time.sleep(15)
    if not arguments.control:
        cluster.kill_nodes(origin, holder)
        cluster.start_nodes(origin, holder)
    time.sleep(10)
    _, token = cluster.require_redis(origin, "", "SET", key, "new")
    write_delay_s = time.monotonic() - image_time
    print_step(f"{origin} and {holder} acknowledged the write, {write_delay_s:.0f} s after the image of {origin}")

    cluster.kill_nodes(origin, holder)
    cluster.restore_image(origin)
    for site in (origin, third, outsider):
        cluster.clear_memory(site)
        cluster.clock_skews_ms[site] = -int(write_delay_s * 1000)
    cluster.write_rules()
    cluster.start_nodes(origin, third, outsider)
    print_step(f"rebooted all but {holder}; not ready: {cluster.wait_until_ready([origin, third], 30)}")
    time.sleep(write_delay_s)
    replies = {site: cluster.run_redis(site, token, "GET", key)[0] for site in (origin, third)}
    print_step(f"the writer of 'new' reads {replies}")
    return any(reply != "new" and not isinstance(reply, ErrorReply) for reply in replies.values())


run_reproduction(detect_violation, list_independent_sites(4))
