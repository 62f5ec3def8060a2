"""A node restarts from an old disk image while the other holder of a write is down, and the writer's token is
merged with a newer one. The merged session must get the write or an error. --control uses the writer's token alone."""

import time

from process_cluster import ErrorReply, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    prefix = "listings@s1"
    origin, follower, third = cluster.replica_sites[prefix]
    (outsider,) = set(cluster.sites) - {origin, follower, third}
    key = f"{prefix}/key"
    _, token = cluster.require_redis(origin, "", "SET", key, "old")
    time.sleep(2)
    # The follower returns after the two others have failed, so it acknowledges writes while it is capped.
    cluster.kill_nodes(follower)
    time.sleep(7)
    cluster.kill_nodes(third, outsider)
    cluster.start_nodes(follower)
    cluster.retry_redis(origin, "", "SET", f"{prefix}/other", "value", timeout_s=40)
    time.sleep(3)
    cluster.copy_image(origin)
    time.sleep(4)
    _, token = cluster.require_redis(origin, token, "SET", key, "new")
    time.sleep(2)
    # The frontier has passed the write, so this read replaces its dot in the token by a limit.
    _, token = cluster.require_redis(origin, token, "GET", key)
    cluster.kill_nodes(origin, follower)
    cluster.restore_image(origin)
    cluster.start_nodes(origin, third, outsider)
    print_step(f"{origin} has its old disk, {follower} is down; not ready: {cluster.wait_until_ready([origin], 30)}")
    cluster.retry_redis(third, "", "SET", f"{prefix}/other", "value")
    time.sleep(3)
    if not arguments.control:
        _, other_token = cluster.retry_redis(third, "", "SET", f"{prefix}/other", "value")
        time.sleep(2)
        _, other_token = cluster.retry_redis(third, other_token, "GET", f"{prefix}/other")
        token = cluster.merge_tokens(third, other_token, token) if other_token else token
        if isinstance(token, ErrorReply):
            print_step(f"the merge was refused: {token}")
            return False
    replies = {site: cluster.run_redis(site, token, "GET", key)[0] for site in (origin, third)}
    print_step(f"the writer of 'new' reads {replies}")
    return any(reply != "new" and not isinstance(reply, ErrorReply) for reply in replies.values())


run_reproduction(detect_violation, list_independent_sites(4))
