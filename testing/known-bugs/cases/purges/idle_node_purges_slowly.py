"""After a burst of deletes, an idle node purges only 20,000 tombstones in 30 s, and the deleted hash refuses WATCH and scripts meanwhile.

--control deletes 15,000 fields, which is also above the limit of a transaction's read.
"""

import re
import time

from load_support import THREE_SITES, create_cluster_class, open_connection
from process_cluster import print_step, run_reproduction
from resp_client import ErrorReply


def count_purged_tombstones(cluster, name):
    return int(re.search(r"^causalkv_storage_purged_tombstones_total (\d+)", cluster.fetch_metrics(name), re.MULTILINE)[1])


def detect_violation(cluster, arguments):
    field_count = 15_000 if arguments.control else arguments.field_count
    batches = [[f"{index:07}" for index in range(start, start + 1000)] for start in range(0, field_count, 1000)]
    with open_connection(cluster, "s1", 120) as connection:
        for fields in batches:
            connection.require_in_session(("HMSET", "queue", *(part for field in fields for part in (field, "1"))))
        time.sleep(2)
        connection.require_in_session(("DEL", "queue"), timeout_s=100)
        print_step(f"{field_count} fields are deleted")
        delete_time = time.monotonic()
        while (age_s := time.monotonic() - delete_time) < arguments.timeout_s:
            reply = connection.run_in_session(("EVAL", "return redis.call('HLEN', KEYS[1])", 1, "queue"))
            purged_counts = [count_purged_tombstones(cluster, name) for name in cluster.nodes]
            print_step(f"after {age_s:.0f} s: purged {purged_counts}; EVAL: {str(reply)[:90]}")
            if not isinstance(reply, ErrorReply):
                return False
            time.sleep(15)
    return True


run_reproduction(detect_violation, THREE_SITES, cluster_class=create_cluster_class("384m"), field_count=300_000, timeout_s=170)
