"""Sixteen sessions repeat one script on one key, as the packages do, with round trips of 60 ms. Some calls time out.

--control runs eight sessions.
"""

import collections
import random
import time
from concurrent.futures import ThreadPoolExecutor

from process_cluster import print_step, run_reproduction
from resp_client import ErrorReply, RespConnection

TIMEOUT_S = 10
SCRIPT = "redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)"
TOPOLOGY = """
sites: {s1: {}, s2: {}, s3: {}}
keyspaces: {listings: {replicas: 3}}
round_trip_ms: {s1: {s2: 60, s3: 60}, s2: {s3: 60}}
"""


def run_script(connection):
    """Takes a new time after each VERSION_EXPIRED, and returns "OK" or an error's code."""
    call = ("", 4, "EVAL", SCRIPT, 1, "listings@s1/stock")
    deadline, backoff_s = time.monotonic() + TIMEOUT_S, 0.005
    while time.monotonic() < deadline:
        call_time = connection.run_command("SESSION", "PREPARE", *call)[0]
        reply = connection.run_command("SESSION", "RUN", "AT", call_time, *call)[1][0]
        if not isinstance(reply, ErrorReply):
            return "OK" if time.monotonic() < deadline else "TIMEOUT"
        if reply.code != "VERSION_EXPIRED":
            return reply.code
        time.sleep(random.uniform(0.5, 1) * backoff_s)
        backoff_s = min(2 * backoff_s, 0.2)
    return "TIMEOUT"


def detect_violation(cluster, arguments):
    for _ in range(20):
        cluster.run_redis("s1", "", "EVAL", SCRIPT, 1, "listings@s1/warm-up")
    end_time = time.monotonic() + 20

    def run_session(_):
        outcomes = collections.Counter()
        with RespConnection(cluster.get_node("s1")["resp_port"]) as connection:
            while time.monotonic() < end_time:
                outcomes[run_script(connection)] += 1
        return outcomes

    session_count = 8 if arguments.control else 16
    with ThreadPoolExecutor(session_count) as executor:
        totals = sum(executor.map(run_session, range(session_count)), collections.Counter())
    print_step(f"outcomes: {dict(totals)}")
    return set(totals) != {"OK"}


run_reproduction(detect_violation, TOPOLOGY)
