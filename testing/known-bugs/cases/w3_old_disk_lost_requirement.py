"""The sole survivor of a shard logs requirements that replace the dots of acknowledged writes in their writers' tokens.
It then restarts from an image without them, together with its peers, while the only other node that knew that frontier is down.
The writers must get their values or an error. --control restarts it with its current disk."""

import concurrent.futures
import threading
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
  s1: {s2: 250, s3: 250, s4: 250}
  s2: {s3: 30, s4: 30}
  s3: {s4: 30}
"""


def detect_violation(cluster, arguments):
    prefix = "listings@s1"
    origin, survivor, third = cluster.replica_sites[prefix]
    (outsider,) = set(cluster.sites) - {origin, survivor, third}
    keys = [f"{prefix}/key-{index}" for index in range(60)]
    cluster.require_redis(origin, "", "MSET", *(each for key in keys for each in (key, "old")))
    time.sleep(2)
    cluster.kill_nodes(third)
    time.sleep(3)

    # The last writes are acknowledged, but their decisions do not reach the survivor.
    with concurrent.futures.ThreadPoolExecutor(len(keys)) as pool:
        futures = {}
        for index, key in enumerate(keys):
            futures[key] = pool.submit(cluster.run_redis, origin, "", "SET", key, "new")
            time.sleep(0.02)
            if index == 40:
                cluster.drop_links([origin], cluster.sites, is_two_way=False)
        cluster.kill_nodes(origin)
    tokens = {key: future.result()[1] for key, future in futures.items() if future.result()[0] == "OK"}
    tokens = dict(list(tokens.items())[-12:])
    time.sleep(3)
    cluster.copy_image(survivor)
    time.sleep(3)
    for _ in range(4):
        tokens = {key: cluster.run_redis(survivor, token, "GET", key)[1] for key, token in tokens.items()}
        time.sleep(1)
    print_step(f"{origin} and {third} are down; {len(tokens)} writers have read at {survivor}; "
               f"a token: {cluster.decode_token(list(tokens.values())[-1])}")

    cluster.kill_nodes(survivor, outsider)
    if not arguments.control:
        cluster.restore_image(survivor)
    cluster.heal_links()
    cluster.start_nodes(origin, survivor, third)
    stale_reads, is_finished = [], threading.Event()

    def poll_key(key):
        while not is_finished.is_set():
            reply, _ = cluster.run_redis(survivor, tokens[key], "GET", key)
            if reply != "new" and not isinstance(reply, ErrorReply):
                stale_reads.append((key, reply, time.monotonic()))
            time.sleep(0.03)

    with concurrent.futures.ThreadPoolExecutor(len(tokens)) as pool:
        for key in tokens:
            pool.submit(poll_key, key)
        cluster.wait_until_ready([origin, survivor, third], 30)
        time.sleep(6)
        is_finished.set()
    duration_s = stale_reads[-1][2] - stale_reads[0][2] if stale_reads else 0
    print_step(f"{len(stale_reads)} stale reads of {len({read[0] for read in stale_reads})} keys by their writers, "
               f"during {duration_s:.1f} s")
    return bool(stale_reads)


run_reproduction(detect_violation, TOPOLOGY)
