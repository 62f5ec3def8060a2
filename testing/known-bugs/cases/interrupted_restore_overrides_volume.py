"""An interrupted 'backup restore --lost-shards' overrides the writes and deletes of volumes that return before any acceptance.

After a backup, half of the keys are deleted and the others overwritten, and the purge horizon passes. --unmounted-count nodes start
without their volumes; with 2, the third has bad blocks. The restore is interrupted while it writes, and the volumes are mounted again,
one node at a time. --control leaves the restore out.
The nodes have a max_version_age_micros of 6 s and a checkpoint_interval_millis of 2 s, which only shorten the wait for the purge.
"""

import base64
import collections
import random
import shutil
import signal
import time

from process_cluster import ErrorReply, HarnessError
from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction, wait_until

KEY_COUNT = 400


def shorten_purge_delay(deployment, name):
    config_file = deployment.nodes[name]["directory"] / "node.yaml"
    config_file.write_text(config_file.read_text().replace("storage: {", "storage: {checkpoint_interval_millis: 2000, ")
                           + "protocol: {max_version_age_micros: 6000000}\n")


def damage_values(volume_directory, values):
    for path in volume_directory.rglob("*.sst"):
        content = path.read_bytes()
        for value in values:
            content = content.replace(value[100:132].encode(), b"x" * 32)
        path.write_bytes(content)


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(3), ["s1", "s2", "s3"])
    for name in deployment.nodes:
        shorten_purge_delay(deployment, name)
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    volumes = {name: node["directory"] / "volume" for name, node in deployment.nodes.items()}

    def run_writes(token, commands):
        replies, token = deployment.run_redis("s3/0", token, *commands)
        if any(isinstance(reply, ErrorReply) for reply in replies):
            raise HarnessError(f"a write failed: {set(replies)}")
        return token

    def has_lost_shards():
        return "Lost shards" in deployment.run_command("status", check=False).stdout

    time.sleep(3)
    expected_values = {f"carts/{index}": base64.b64encode(random.randbytes(300)).decode() if index % 2 else None
                       for index in range(KEY_COUNT)}
    token = run_writes(None, [("SET", key, "old") for key in expected_values])
    deployment.run_command("backup", "create", deployment.root / "backup")
    token = run_writes(token, [("SET", key, value) if value else ("DEL", key) for key, value in expected_values.items()])
    time.sleep(25)

    deployment.stop_nodes(*deployment.nodes)
    unmounted_names = list(deployment.nodes)[:arguments.unmounted_count]
    for name in unmounted_names:
        volumes[name].rename(volumes[name].with_name("unmounted"))
    if arguments.unmounted_count == 2:
        damage_values(volumes["s3/0"], list(expected_values.values())[1::10])
    deployment.start_nodes(*deployment.nodes)
    if not wait_until(has_lost_shards, 60):
        raise HarnessError("status lists no lost shard")
    time.sleep(5)
    if not arguments.control:
        restore = deployment.start_command("backup", "restore", deployment.root / "backup", "--lost-shards", "--accept-loss",
                                           "--max-rate", "10")
        time.sleep(arguments.restore_duration_s)
        if restore.poll() is not None:
            raise HarnessError(f"the restore has ended: {restore.stdout.read()}")
        restore.send_signal(signal.SIGTERM)
        print_step(f"the restore exits with {restore.wait()}: {restore.stdout.read()[-300:]}")
    for name in unmounted_names:
        deployment.stop_nodes(name)
        shutil.rmtree(volumes[name])
        volumes[name].with_name("unmounted").rename(volumes[name])
        deployment.start_nodes(name)
        time.sleep(8)
    if not wait_until(lambda: not has_lost_shards(), 15):
        print_step("still lost; accept-loss: " + describe_result(deployment.run_command("accept-loss", "--all")))
    time.sleep(5)
    stale_count = 0
    for name in deployment.nodes:
        values = deployment.run_redis(name, token, *(("GET", key) for key in expected_values))[0]
        outcomes = collections.Counter(("overwritten" if expected else "deleted", "correct" if value == expected else str(value)[:20])
                                       for expected, value in zip(expected_values.values(), values))
        print_step(f"the writer reads at {name}: {dict(outcomes)}")
        stale_count += values.count("old")
    return stale_count > 0


if __name__ == "__main__":
    run_reproduction(detect_violation, unmounted_count=2, restore_duration_s=18)
