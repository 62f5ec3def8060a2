"""A long abandoned pipeline overwrites a later write that is still being replicated.

A client sends 200 SETs and closes its socket. 3 s later it writes all of these keys again at a distant site, and gets OK.
With --control it waits until the abandoned commands have ended.
"""

import time

from redis_port_support import print_step, run_reproduction

TOPOLOGY = """name: distant-site
sites:
  site1: {region: a}
  site2: {region: a}
  site3: {region: b}
default_keyspace: {replicas: 3}
round_trip_ms:
  site1: {site2: 30, site3: 400}
  site2: {site3: 400}
"""
KEYS = [f"orders/{index}" for index in range(200)]


def detect_violation(cluster, arguments):
    abandoned, distant = cluster.open_connection("site1-0"), cluster.open_connection("site3-0")
    for connection in (abandoned, distant):
        connection.run_until_success("SET", "first", "1")
    abandoned.send_commands([("SET", key, "abandoned") for key in KEYS])
    abandoned.close_socket()
    time.sleep(7 if arguments.control else 3)
    distant.run_until_success("MSET", *(item for key in KEYS for item in (key, "current")))
    time.sleep(5)
    lost_count = sum(value != "current" for value in distant.run_until_success("MGET", *KEYS))
    print_step(f"{lost_count} of {len(KEYS)} acknowledged writes were overwritten")
    return lost_count > 0


run_reproduction(detect_violation, TOPOLOGY)
