"""A client abandons a SET at a paused node, and writes the key again at another site, whose node fails just after the acknowledgment.
The first node resumes. The acknowledged write must win. --control leaves out the failure of the second node. --fault pause suspends it."""

import concurrent.futures
import time

from process_cluster import HarnessError, RespConnection, print_step, run_reproduction

SITES = [f"s{number}" for number in range(1, 6)]
TOPOLOGY = "name: five\nsites:\n" + "".join(f"  {site}: {{region: local}}\n" for site in SITES) + (
    "keyspaces:\n  listings: {replicas: 3}\ndefault_keyspace: {replicas: 3}\nround_trip_ms:\n") + "".join(
    f"  {site}: {{{', '.join(f'{other}: 80' for other in SITES[index + 1:])}}}\n" for index, site in enumerate(SITES[:-1]))
PREFIX = "listings@s1"
KEY_COUNT = 10


def open_session(cluster, site):
    connection = RespConnection(cluster.get_node(site)["resp_port"])
    connection.run_command("SESSION", "RESET")
    return connection


def run_round(cluster, arguments, delay_s):
    paused_site = min(set(SITES) - set(cluster.replica_sites[PREFIX]))
    keys = [f"{PREFIX}/key-{delay_s}-{index}" for index in range(KEY_COUNT)]
    first_connections = [open_session(cluster, paused_site) for _ in keys]
    second_connections = [open_session(cluster, "s1") for _ in keys]
    for connection, key in zip(first_connections + second_connections, keys + keys):
        connection.run_command("SET", key, "initial")
    time.sleep(2)
    cluster.pause_nodes(paused_site)
    for connection, key in zip(first_connections, keys):
        with connection:
            connection.send_command("SET", key, "abandoned")
    time.sleep(arguments.client_timeout_s)
    with concurrent.futures.ThreadPoolExecutor(KEY_COUNT) as pool:
        replies = list(pool.map(lambda connection, key: connection.run_command("SET", key, "acknowledged"), second_connections, keys))
    if not arguments.control:
        (cluster.kill_nodes if arguments.fault == "kill" else cluster.pause_nodes)("s1")
    time.sleep(delay_s)
    cluster.resume_nodes(paused_site)
    time.sleep(5)
    cluster.resume_nodes("s1")
    cluster.start_nodes("s1")
    if cluster.wait_until_ready():
        raise HarnessError("not all nodes are ready")
    time.sleep(3)
    values = [cluster.require_redis("s1", "", "GET", key)[0] for key in keys]
    lost_count = sum(reply == "OK" and value != "acknowledged" for reply, value in zip(replies, values))
    print_step(f"resumed {delay_s} s after {replies.count('OK')} acknowledgments: {lost_count} are lost; values {set(values)}")
    return lost_count


def detect_violation(cluster, arguments):
    return sum(run_round(cluster, arguments, float(delay_s)) for delay_s in arguments.delays_s.split(",")) > 0


run_reproduction(detect_violation, TOPOLOGY, client_timeout_s=2.0, delays_s="0.55,0.6,0.65", fault="kill")
