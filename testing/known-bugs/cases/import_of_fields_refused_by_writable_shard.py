"""While two replicas run without their volumes, a shard takes puts, but refuses every imported item that has a sort key.

--control imports items without a sort key.
"""

import json
import time

from process_cluster import HarnessError, describe_result, list_independent_sites, print_step, run_reproduction

UNMOUNTED_SITES = ["s2", "s3"]


def detect_violation(cluster, arguments):
    time.sleep(3)
    cluster.kill_nodes(*UNMOUNTED_SITES)
    for site in UNMOUNTED_SITES:
        cluster.unmount_volume(site)
    cluster.start_nodes(*UNMOUNTED_SITES)
    if cluster.retry_redis("s1", "", "SET", "carts/probe", "value", timeout_s=60)[0] != "OK":
        raise HarnessError("the shard is not writable after 60 s")
    print_step(f"put with a sort key: {describe_result(cluster.run_command('put', 'carts/user-0/field', 'value'))}")

    path = cluster.root / "items.jsonl"
    suffix = "" if arguments.control else "/field"
    path.write_text("".join(json.dumps({"key": f"carts/user-{number}{suffix}", "value": "imported"}) + "\n" for number in range(1, 21)))
    result = cluster.run_command("import", path, "--retry-seconds", 15, check=False)
    print_step(f"import: {describe_result(result)}")
    return result.returncode != 0


run_reproduction(detect_violation, list_independent_sites(3))
