"""DEL of a hash is refused while the newest write of one of its fields is unreachable, although its shard is writable.

A user writes a field that reaches only site1 and site2, which then fail. The user, now at site3, deletes the hash.
With --control the field reaches all four replicas before the failure.
"""

import signal
import time

from redis_port_support import ErrorReply, encode_session_run, print_step, run_reproduction

TOPOLOGY = """name: five-sites
sites:
  site1: {region: a}
  site2: {region: a}
  site3: {region: b}
  site4: {region: b}
  site5: {region: c}
default_keyspace: {replicas: 4}
round_trip_ms:
  site1: {site2: 10, site3: 400, site4: 400, site5: 450}
  site2: {site3: 400, site4: 400, site5: 450}
  site3: {site4: 30, site5: 200}
  site4: {site5: 200}
"""
KEY = "carts@site1/alice"


def detect_violation(cluster, arguments):
    connection = cluster.open_connection("site1-0")
    connection.run_until_success("HSET", KEY, "helmet", "1")
    token, replies = connection.run_command(*encode_session_run("", [("HSET", KEY, "bicycle", "1")]))
    if replies != [1]:
        raise RuntimeError(f"the HSET before the failure got replies={replies}")
    time.sleep(2 if arguments.control else 0)
    for node_name in ("site1-0", "site2-0"):
        cluster.send_signal(node_name, signal.SIGKILL)
    time.sleep(8)
    reply = cluster.open_connection("site3-0").run_command(*encode_session_run(token, [("DEL", KEY)]))[1][0]
    print_step(f"DEL {KEY}: {reply}")
    return isinstance(reply, ErrorReply)


run_reproduction(detect_violation, TOPOLOGY)
