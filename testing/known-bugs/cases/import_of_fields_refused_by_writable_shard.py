"""While two replicas run without their volumes, a shard takes puts, but refuses every imported item that has a sort key.

--control imports items without a sort key. --release runs another built checkout.
"""

import json
import time

from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction, wait_until

UNMOUNTED_NAMES = ["s2/0", "s3/0"]


def detect_violation(deployment, arguments):
    deployment.configure_cluster(arguments.release or NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(3)
    deployment.stop_nodes(*UNMOUNTED_NAMES)
    for name in UNMOUNTED_NAMES:
        (deployment.nodes[name]["directory"] / "volume").rename(deployment.nodes[name]["directory"] / "unmounted")
    deployment.start_nodes(*UNMOUNTED_NAMES)
    if not wait_until(lambda: deployment.run_redis("s1/0", None, ("SET", "carts/probe", "value"))[0] == ["OK"], 60):
        raise RuntimeError("the shard is not writable after 60 s")
    print_step(f"put with a sort key: {describe_result(deployment.run_command('put', 'carts/user-0/field', 'value'))}")

    path = deployment.root / "items.jsonl"
    suffix = "" if arguments.control else "/field"
    path.write_text("".join(json.dumps({"key": f"carts/user-{number}{suffix}", "value": "imported"}) + "\n" for number in range(1, 21)))
    result = deployment.run_command("import", path, "--retry-seconds", 15, check=False)
    print_step(f"import: {describe_result(result)[-330:]}")
    return result.returncode != 0


run_reproduction(detect_violation, release="")
