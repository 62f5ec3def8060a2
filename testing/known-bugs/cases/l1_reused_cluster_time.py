"""A node restarts from an old disk image, and all reachable nodes restart with their wall clocks behind.
The other holder of an acknowledged write is down meanwhile, and returns with an intact disk. --control keeps the clocks correct."""

import time

from process_cluster import ErrorReply, print_step, run_reproduction

TOPOLOGY = """name: distant-origin
sites:
  s1: {region: local}
  s2: {region: local}
  s3: {region: local}
  s4: {region: local}
keyspaces:
  listings: {replicas: 3}
default_keyspace: {replicas: 3}
round_trip_ms:
  s1: {s2: 200, s3: 200, s4: 200}
  s2: {s3: 30, s4: 30}
  s3: {s4: 30}
"""


def detect_violation(cluster, arguments):
    prefix = "listings@s1"
    origin, follower, third = cluster.replica_sites[prefix]
    (outsider,) = set(cluster.sites) - {origin, follower, third}
    keys = [f"{prefix}/key-{index}" for index in range(20)]
    _, token = cluster.require_redis(origin, "", "MSET", *(each for key in keys for each in (key, "old")))
    time.sleep(2)
    cluster.kill_nodes(third, outsider)
    time.sleep(3)
    cluster.copy_image(origin)
    image_time = time.monotonic()
    time.sleep(22)
    _, token = cluster.require_redis(origin, token, "MSET", *(each for key in keys for each in (key, "new")))
    write_delay_s = time.monotonic() - image_time
    print_step(f"{origin} and {follower} acknowledged 20 writes, {write_delay_s:.0f} s after the image of {origin}")

    cluster.kill_nodes(origin, follower)
    cluster.restore_image(origin)
    if not arguments.control:
        cluster.clock_skews_ms = {site: -int(write_delay_s * 1000) for site in (origin, third, outsider)}
        cluster.write_rules()
    cluster.start_nodes(origin, third, outsider)
    print_step(f"restarted all but {follower}, clock skews {cluster.clock_skews_ms}; not ready: {cluster.wait_until_ready([origin], 30)}")
    time.sleep(write_delay_s)
    values, _ = cluster.run_redis(origin, token, "MGET", *keys)
    is_stale = not isinstance(values, ErrorReply) and "old" in values
    print_step(f"the writer reads {values if isinstance(values, ErrorReply) else set(values)!r}")

    cluster.start_nodes(follower)
    cluster.wait_until_ready()
    deadline = time.monotonic() + 40
    while True:
        replies = {site: cluster.run_redis(site, token, "MGET", *keys)[0] for site in (origin, follower, third)}
        is_lost = any(reply != ["new"] * len(keys) for reply in replies.values())
        if not is_lost or time.monotonic() > deadline:
            break
        time.sleep(1)
    summary = {site: reply if isinstance(reply, ErrorReply) else set(reply) for site, reply in replies.items()}
    print_step(f"with all nodes up, the writer reads {summary}; divergent: {cluster.list_divergences()}")
    return is_stale or is_lost


run_reproduction(detect_violation, TOPOLOGY)
