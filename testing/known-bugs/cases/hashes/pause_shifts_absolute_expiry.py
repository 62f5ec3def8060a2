"""A node that resumes after a pause takes queued wall clock samples for recent ones, and shifts the Unix times of expiries by seconds.

All wall clocks are right. --control leaves out the pauses.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

EXPIRY_S = 4_000_000_000


def write_keys(cluster, prefix, end_time):
    """Returns the keys whose SET has succeeded."""
    keys = []
    while time.monotonic() < end_time:
        key = f"{prefix}-{len(keys)}"
        if not isinstance(cluster.run_redis("s2", "", "SET", key, 1, "EXAT", EXPIRY_S)[0], ErrorReply):
            keys.append(key)
    return keys


def detect_violation(cluster, arguments):
    cluster.require_redis("s2", "", "SET", "offers/first", 1)
    errors_s = []
    for round_index in range(arguments.round_count):
        with ThreadPoolExecutor(4) as executor:
            if not arguments.control:
                cluster.pause_nodes("s2")
                time.sleep(arguments.pause_s)
                cluster.send_signal(["s2"], signal.SIGCONT)
            end_time = time.monotonic() + 1.5
            results = [executor.submit(write_keys, cluster, f"offers/{round_index}-{index}", end_time) for index in range(4)]
        time.sleep(3)
        keys = [key for result in results for key in result.result()[:40]]
        expiries_s = [cluster.require_redis("s1", "", "EXPIRETIME", key)[0] for key in keys]
        round_errors_s = [expiry_s - EXPIRY_S for expiry_s in expiries_s if expiry_s > 0 and expiry_s != EXPIRY_S]
        print_step(f"{len(round_errors_s)} of {len(keys)} keys have a wrong expiry; errors in seconds: {sorted(set(round_errors_s))}")
        errors_s += round_errors_s
    return bool(errors_s)


run_reproduction(detect_violation, list_independent_sites(4), round_count=6, pause_s=8)
