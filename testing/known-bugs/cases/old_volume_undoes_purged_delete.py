"""'backup restore --lost-shards' keeps the rows of an old volume, although an intact, current volume has purged their deletes.

After a backup, half of the keys are deleted and the others overwritten, and the tombstones are purged. One replica then loses its disk,
the second starts from an old copy of its volume, and the third, current volume lacks 'started'. --control wipes the old copy.
The nodes have a max_version_age_micros of 6 s and a checkpoint_interval_millis of 2 s, which only shorten the wait for the purge.
"""

import collections
import shutil
import time

from process_cluster import ErrorReply, HarnessError
from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction, wait_until

KEY_COUNT = 200


def shorten_purge_delay(deployment, name):
    config_file = deployment.nodes[name]["directory"] / "node.yaml"
    config_file.write_text(config_file.read_text().replace("storage: {", "storage: {checkpoint_interval_millis: 2000, ")
                           + "protocol: {max_version_age_micros: 6000000}\n")


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    for name in deployment.nodes:
        shorten_purge_delay(deployment, name)
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)

    def run_writes(token, commands):
        replies, token = deployment.run_redis("s3/0", token, *commands)
        if any(isinstance(reply, ErrorReply) for reply in replies):
            raise HarnessError(f"a write failed: {set(replies)}")
        return token

    time.sleep(3)
    expected_values = {f"carts/{index}": "new" if index % 2 else None for index in range(KEY_COUNT)}
    token = run_writes(None, [("SET", key, "old") for key in expected_values])
    volume_directory = deployment.nodes["s2/0"]["directory"] / "volume"
    time.sleep(3)
    deployment.stop_nodes("s2/0")
    shutil.copytree(volume_directory, deployment.root / "image")
    deployment.start_nodes("s2/0")
    deployment.wait_until_ready("s2/0")
    deployment.run_command("backup", "create", deployment.root / "backup")
    token = run_writes(token, [("SET", key, value) if value else ("DEL", key) for key, value in expected_values.items()])
    time.sleep(25)

    deployment.stop_nodes(*deployment.nodes)
    for name in ("s1/0", "s2/0"):
        shutil.rmtree(deployment.nodes[name]["directory"] / "volume")
    if not arguments.control:
        (deployment.root / "image").rename(volume_directory)
    shutil.rmtree(deployment.nodes["s3/0"]["directory"] / "started")
    deployment.start_nodes(*deployment.nodes)
    if not wait_until(lambda: "Lost shards" in deployment.run_command("status", check=False).stdout, 60):
        raise HarnessError("status lists no lost shard")
    time.sleep(5)
    print_step(describe_result(deployment.run_command("backup", "restore", deployment.root / "backup", "--lost-shards", "--accept-loss")))
    time.sleep(3)
    values = deployment.run_redis("s3/0", token, *(("GET", key) for key in expected_values))[0]
    outcomes = collections.Counter(zip(expected_values.values(), values))
    print_step(f"key counts by (expected value, value that the writer reads): {dict(outcomes)}")
    return outcomes[None, "old"] + outcomes["new", "old"] > 0


if __name__ == "__main__":
    run_reproduction(detect_violation)
