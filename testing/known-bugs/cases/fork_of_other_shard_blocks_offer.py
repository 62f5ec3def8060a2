"""After an image and reused cluster time, two members of other shards have a fork. A shard with one fork must still regain its write
within 30 s of its holder's return. --control stops s4 before the image, so that no shard has two forks."""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction

KEY = "listings@s1/key"


def detect_violation(cluster, arguments):
    cluster.image_parts = ("data", "started")
    cluster.require_redis("s1", "", "SET", KEY, "old")
    time.sleep(2)
    cluster.kill_nodes(*(("s3", "s4") if arguments.control else ("s3",)))
    time.sleep(3)
    cluster.copy_image("s1")
    image_time = time.monotonic()
    time.sleep(15)
    _, token = cluster.require_redis("s1", "", "SET", KEY, "new")
    time.sleep(2)
    cluster.kill_nodes("s1", "s2", "s4")
    delay_s = time.monotonic() - image_time
    cluster.restore_image("s1")
    for site in ("s1", "s3"):
        cluster.clear_memory(site)
        cluster.clock_skews_ms[site] = -int(delay_s * 1000)
    cluster.write_rules()
    cluster.start_nodes("s1", "s3")
    time.sleep(delay_s + 5)
    cluster.start_nodes("s4")
    time.sleep(10)
    cluster.start_nodes("s2")
    time.sleep(38)
    reply = cluster.run_redis("s1", token, "GET", KEY)[0]
    print_step(f"the writer reads {reply!r}; new sessions read {[cluster.run_redis(site, '', 'GET', KEY)[0] for site in cluster.sites]}")
    print_step(f"divergent: {cluster.list_divergences()}; not ready: {cluster.wait_until_ready(timeout_s=0)}")
    return reply != "new"


run_reproduction(detect_violation, list_independent_sites(4))
