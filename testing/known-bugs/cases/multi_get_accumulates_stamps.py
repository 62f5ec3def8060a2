"""B3: a session that sends only multi-gets is refused a shard whose survivors hold all of its writes.

One node is down, and the others reboot one at a time with intact disks. Each multi-get keeps the stamps of all earlier replies,
and above 16 they become Stamp.OLDEST. With --control the session reads with GET instead of MGET.
"""

import time

from process_cluster import ErrorReply, RespConnection, list_independent_sites, print_step, run_reproduction


def detect_violation(cluster, arguments):
    prefix = "messages@s1"
    *survivors, failed_site = cluster.replica_sites[prefix]
    (client_site,) = set(cluster.sites) - {*survivors, failed_site}
    keys = [f"{prefix}/first", f"{prefix}/second"]
    for key in keys:
        cluster.require_redis(client_site, "", "SET", key, "value")
    time.sleep(2)
    cluster.kill_nodes(failed_site)
    time.sleep(5)
    command = ("GET", keys[0]) if arguments.control else ("MGET", *keys)
    with RespConnection(cluster.get_node(client_site)["resp_port"]) as connection:
        connection.run_command("SESSION", "RESET")
        connection.run_command(*command)
        for restart_index in range(arguments.restart_count):
            site = survivors[restart_index % len(survivors)]
            cluster.kill_nodes(site)
            if not arguments.keep_shared_memory:
                cluster.clear_memory(site)
            cluster.start_nodes(site)
            cluster.wait_until_ready([site])
            cluster.require_redis(client_site, "", "SET", keys[0], "value")
            time.sleep(1.5)
            reply = connection.run_command(*command)
            print_step(f"restart {restart_index + 1} ({site}): {reply!r}")
        time.sleep(8)
        reply = connection.run_command("GET", keys[1])
        new_session_reply, _ = cluster.run_redis(client_site, "", "GET", keys[1])
        print_step(f"8 s after the last restart, the session reads {reply!r}, and a new session reads {new_session_reply!r}")
        write_reply = connection.run_command("SET", "messages@s2/note", "text")
        time.sleep(4)
        note, token = cluster.run_redis(client_site, "", "GET", "messages@s2/note")
        dependent_reply, _ = cluster.run_redis(client_site, token, "GET", keys[1])
        print_step(f"its write returns {write_reply!r}; another session reads that as {note!r}, and then the key as {dependent_reply!r}")
    return isinstance(reply, ErrorReply) and new_session_reply == "value"


run_reproduction(detect_violation, list_independent_sites(5), restart_count=18, keep_shared_memory=0)
