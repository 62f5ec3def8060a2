"""After two replicas were remounted, 'replace-node' without --force accepts the removal of the only holder of acknowledged writes.

--control stops that node only after the others have caught up.
"""

import time

from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction

KEY = "carts/alice"
REMOUNTED_NAMES = ["s2/0", "s3/0"]


def swap_volumes(deployment, stored_name, mounted_name):
    deployment.stop_nodes(*REMOUNTED_NAMES)
    for name in REMOUNTED_NAMES:
        directory = deployment.nodes[name]["directory"]
        (directory / "volume").rename(directory / stored_name)
        if (directory / mounted_name).exists():
            (directory / mounted_name).rename(directory / "volume")
    deployment.start_nodes(*REMOUNTED_NAMES)
    time.sleep(10)


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(3)
    _, token = deployment.run_redis("s1/0", None, ("SET", KEY, "old"))
    swap_volumes(deployment, "original", "temporary")
    replies, token = deployment.run_redis("s1/0", token, ("SET", KEY, "new"))
    if replies != ["OK"]:
        raise RuntimeError(f"SET failed: {replies}")
    time.sleep(2)
    if not arguments.control:
        deployment.kill_nodes("s1/0")
    swap_volumes(deployment, "temporary", "original")
    deployment.kill_nodes("s1/0")
    port = deployment.allocate_port()
    result = deployment.run_command("topology", "replace-node", "s1/0", f"--address=s1=127.0.0.1:{port}", "--no-wait", check=False)
    print_step(f"replace-node: {describe_result(result)}")
    if result.returncode == 1 and "data loss" in describe_result(result):
        return False
    deployment.run_command("topology", "export-map", deployment.root / "map.bin")
    deployment.configure_node("s1/1", 3, port, deployment.root / "map.bin", NEW_RELEASE)
    deployment.start_nodes("s1/1")
    print_step(f"topology wait: {describe_result(deployment.run_command('topology', 'wait', check=False, timeout_s=25))}")
    replies, _ = deployment.run_redis("s2/0", token, ("GET", KEY))
    print_step(f"GET of the writer, expected 'new': {replies}; of a new session: {deployment.run_redis('s2/0', None, ('GET', KEY))[0]}")
    return replies != ["new"]


run_reproduction(detect_violation)
