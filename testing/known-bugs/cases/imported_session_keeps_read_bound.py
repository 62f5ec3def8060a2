"""The only node of a site reboots while another replica is down, so its tokenless reads run under the bound on the lost past. A
connection there reads one key, imports a token, and writes a key of a shard with no failed member. The readers of that write must
still be served an old key that two running replicas hold. With --control, the connection does not read before the import."""

import time

from process_cluster import ErrorReply, HarnessError, RespConnection, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    rebooted_site, failed_site, _ = cluster.replica_sites["listings@s1"]
    healthy_prefix = next(prefix for prefix, sites in cluster.replica_sites.items()
                          if prefix.startswith("listings@") and failed_site not in sites)
    reader_site = next(site for site in cluster.sites if site not in (rebooted_site, failed_site))
    old_key, first_key, new_key = "listings@s1/old", f"{healthy_prefix}/first", f"{healthy_prefix}/new"
    cluster.require_redis(reader_site, None, "SET", old_key, "old")
    _, token = cluster.require_redis(reader_site, "", "SET", first_key, "first")
    time.sleep(2)
    cluster.kill_nodes(failed_site)
    time.sleep(6)
    cluster.kill_nodes(rebooted_site)
    cluster.clear_memory(rebooted_site)
    cluster.start_nodes(rebooted_site)
    cluster.wait_until_ready([rebooted_site], 20)
    cluster.require_redis(rebooted_site, None, "GET", first_key)
    time.sleep(4)
    commands = [("GET", first_key), ("SESSION", "IMPORT", token), ("SET", new_key, "new")]
    with RespConnection(cluster.get_node(rebooted_site)["resp_port"]) as connection:
        replies = [connection.run_command(*command) for command in (commands[1:] if arguments.control else commands)]
        print_step(f"{rebooted_site} replies {replies}, and then {connection.run_command('GET', old_key)!r} for {old_key}")
    if replies[-1] != "OK":
        raise HarnessError(f"SET of key={new_key} failed: {replies[-1]}")
    time.sleep(6)
    is_violated = False
    for session_name, reader_token in (("a new session", ""), ("the site's session", None)):
        values = []
        for key in (old_key, new_key, old_key):
            value, reader_token = cluster.retry_redis(reader_site, reader_token, "GET", key, timeout_s=5)
            values.append(value)
        print_step(f"{session_name} at {reader_site} reads {values}")
        is_violated |= values[0] == "old" and (values[1] != "new" or isinstance(values[2], ErrorReply))
    return is_violated


run_reproduction(detect_violation, list_independent_sites(4))
