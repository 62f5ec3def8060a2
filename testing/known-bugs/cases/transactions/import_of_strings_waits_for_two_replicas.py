"""Two of four replicas crash just before an import of strings. The shard takes puts, but no imported item until one returns.

With --control the shard has never run a transaction.
"""

import json
import time

from process_cluster import describe_result, list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply


def detect_violation(cluster, arguments):
    cluster.require_redis("s1", "", *(("SET", "messages@s1/count", 1) if arguments.control else ("INCR", "messages@s1/count")))
    path = cluster.root / "items.jsonl"
    path.write_text("".join(json.dumps({"key": f"messages@s1/{index}", "value": "imported"}) + "\n" for index in range(100)))
    victims = [site for site in cluster.replica_sites["messages@s1"] if site != "s1"][:2]
    time.sleep(2)
    cluster.kill_nodes(*victims)
    time.sleep(arguments.delay_s)
    result = cluster.run_command("import", path, "--retry-seconds", 20, "--progress-directory", cluster.root / "progress", check=False)
    print_step(f"import: {describe_result(result)}")
    reply, _ = cluster.run_redis("s1", "", "SET", "messages@s1/other", 1)
    print_step(f"SET: {reply!r}")
    return result.returncode != 0 and not isinstance(reply, ErrorReply)


run_reproduction(detect_violation, list_independent_sites(5), delay_s=0.0)
