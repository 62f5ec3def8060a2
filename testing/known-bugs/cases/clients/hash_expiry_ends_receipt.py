"""A transaction has a receipt that never expires. Its partition is a Redis hash that expires. The transaction is then repeated.

With --control the hash has no expiry.
"""

import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from session_driver import open_driver


def detect_violation(cluster, arguments):
    with open_driver(cluster) as driver:
        words = ("add_with_receipt", "listings@s1/account|", "listings@s1/account|payment7")
        first, token = driver.require_operation("s1", None, *words)
        _, token = cluster.require_redis("s1", token, "EXPIRE", "listings@s1/account", 3600 if arguments.control else 2)
        _, token = cluster.require_redis("s1", token, "SET", "listings@s1/account", first)
        time.sleep(4)
        second, _ = driver.require_operation("s1", token, *words)
    print_step(f"the transaction returned {first}, and its repetition {second}")
    return first != second


run_reproduction(detect_violation, list_independent_sites(3))
