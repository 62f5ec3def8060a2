"""During a restore of lost shards, a long-removed node brings back keys that were deleted before the backup.

One replica fails and is replaced without --force. All keys are overwritten or deleted, the tombstones are purged, and a backup is taken.
All three members then lose their disks. The removed node starts, as the runbook says, and the backup is restored. --control does not
start the removed node. --max-rate makes the restore last as long as one of more data would.
The nodes have a max_version_age_micros of 6 s and a checkpoint_interval_millis of 2 s, which only shorten the wait for the purge.
"""

import asyncio
import collections
import shutil
import time

from cluster_map import fetch_map
from process_cluster import ErrorReply, HarnessError
from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction, wait_until

KEY_COUNT = 200


def shorten_purge_delay(deployment, name):
    config_file = deployment.nodes[name]["directory"] / "node.yaml"
    config_file.write_text(config_file.read_text().replace("storage: {", "storage: {checkpoint_interval_millis: 2000, ")
                           + "protocol: {max_version_age_micros: 6000000}\n")


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(5), [f"s{index}" for index in range(1, 6)])
    for name in deployment.nodes:
        shorten_purge_delay(deployment, name)
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    cluster_map = asyncio.run(fetch_map(arguments.base_port))
    shard_id = cluster_map.find_shard_id("carts/0")
    keys = [key for key in (f"carts/{index}" for index in range(5000)) if cluster_map.find_shard_id(key) == shard_id][:KEY_COUNT]
    removed_name, *remaining_names = member_names = [member.name for member in cluster_map.shards[shard_id]]
    client_name = next(name for name in deployment.nodes if name not in member_names)

    def run_writes(token, commands):
        replies, token = deployment.run_redis(client_name, token, *commands)
        if any(isinstance(reply, ErrorReply) for reply in replies):
            raise HarnessError(f"a write failed: {set(replies)}")
        return token

    time.sleep(3)
    token = run_writes(None, [("SET", key, "old") for key in keys])
    time.sleep(1)
    deployment.kill_nodes(removed_name)
    new_name, new_port = removed_name.replace("/0", "/1"), deployment.allocate_port()
    deployment.run_command("topology", "replace-node", removed_name, "--no-wait",
                           f"--address={new_name.split('/')[0]}=127.0.0.1:{new_port}")
    deployment.run_command("topology", "export-map", deployment.root / "exported.bin")
    deployment.configure_node(new_name, len(deployment.nodes), new_port, deployment.root / "exported.bin", NEW_RELEASE)
    shorten_purge_delay(deployment, new_name)
    deployment.start_nodes(new_name)

    def list_member_names():
        return {member.name for member in asyncio.run(fetch_map(deployment.nodes[client_name]["port"])).shards[shard_id]}

    def list_return_events():
        return [line[line.index("event="):] for line in deployment.read_log(removed_name).splitlines()
                if f"_returned shard={shard_id} " in line]

    def count_outcomes(name):
        values = deployment.run_redis(name, token, *(("GET", key) for key in keys))[0]
        return collections.Counter((expected, value and value.split()[0]) for expected, value in zip(expected_values.values(), values))

    if not wait_until(lambda: list_member_names() == {new_name, *remaining_names}, 60):
        raise HarnessError(f"{removed_name} is not replaced: {list_member_names()}")
    expected_values = {key: "new" if index % 2 else None for index, key in enumerate(keys)}
    token = run_writes(token, [("SET", key, value) if value else ("DEL", key) for key, value in expected_values.items()])
    time.sleep(25)
    deployment.run_command("backup", "create", deployment.root / "backup")

    wiped_names = [*remaining_names, new_name]
    deployment.stop_nodes(*wiped_names)
    for name in wiped_names:
        shutil.rmtree(deployment.nodes[name]["directory"] / "volume")
    deployment.start_nodes(*wiped_names, *([] if arguments.control else [removed_name]))
    time.sleep(30)
    print_step(describe_result(deployment.run_command("backup", "restore", deployment.root / "backup", "--lost-shards", "--accept-loss",
                                                      "--max-rate", "4", seeds=[client_name])))
    time.sleep(3)
    print_step(f"{removed_name} has logged {list_return_events()}")
    outcomes = count_outcomes(client_name)
    print_step(f"key counts by (expected value, value that the writer reads): {dict(outcomes)}")
    return outcomes[None, "old"] + outcomes["new", "old"] > 0


if __name__ == "__main__":
    run_reproduction(detect_violation)
