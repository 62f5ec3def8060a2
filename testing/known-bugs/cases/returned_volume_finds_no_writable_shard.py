"""A removed node cannot return its rows if no remaining member of the shard has data; accept-loss then drops the whole shard.

--removed-count replicas of a shard fail and are replaced. The others lose their disks before the new nodes have copied the shard.
The removed nodes start again with intact volumes before accept-loss, as docs/operations.md ("A shard is lost") prescribes.
--control keeps the disk of the last replica.
"""

import asyncio
import collections
import shutil
import time

from cluster_map import fetch_map
from process_cluster import ErrorReply, HarnessError
from release_deployment import NEW_RELEASE, describe_result, format_topology, print_step, run_reproduction, wait_until

KEY_COUNT = 200


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(5), [f"s{index}" for index in range(1, 6)])
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    cluster_map = asyncio.run(fetch_map(arguments.base_port))
    shard_id = cluster_map.find_shard_id("carts/0")
    keys = [key for key in (f"carts/{index}" for index in range(5000)) if cluster_map.find_shard_id(key) == shard_id][:KEY_COUNT]
    member_names = [member.name for member in cluster_map.shards[shard_id]]
    removed_names = member_names[:arguments.removed_count]
    wiped_names = member_names[arguments.removed_count:2 if arguments.control else 3]
    client_name = next(name for name in deployment.nodes if name not in member_names)

    def describe_shard():
        return asyncio.run(fetch_map(deployment.nodes[client_name]["port"])).describe_shard(shard_id)

    time.sleep(3)
    replies, token = deployment.run_redis(client_name, None, *(("SET", key, "saved") for key in keys))
    if set(replies) != {"OK"}:
        raise HarnessError(f"SET failed: {set(replies)}")
    time.sleep(2)

    deployment.kill_nodes(*removed_names)
    ports_by_name = {name.replace("/0", "/1"): deployment.allocate_port() for name in removed_names}
    addresses = [f"--address={name.split('/')[0]}=127.0.0.1:{port}" for name, port in ports_by_name.items()]
    force_options = ["--force"] if len(removed_names) > 1 else []
    deployment.run_command("topology", "replace-node", *removed_names, *addresses, *force_options, "--no-wait")
    if not wait_until(lambda: describe_shard().count("DEAD") == len(removed_names), 30):
        raise HarnessError(f"expected {len(removed_names)} DEAD members: {describe_shard()}")
    deployment.run_command("topology", "export-map", deployment.root / "exported.bin")
    deployment.kill_nodes(*wiped_names)
    for name in wiped_names:
        shutil.rmtree(deployment.nodes[name]["directory"] / "volume")
    for name, port in ports_by_name.items():
        deployment.configure_node(name, len(deployment.nodes), port, deployment.root / "exported.bin", NEW_RELEASE)
    deployment.start_nodes(*wiped_names, *ports_by_name)
    time.sleep(10)
    print_step(f"replaced {removed_names}, wiped {wiped_names}: {describe_shard()}")

    deployment.start_nodes(*removed_names)
    wait_until(lambda: all(f"event=lost_writes_returned shard={shard_id} " in deployment.read_log(name) for name in removed_names),
               arguments.return_timeout_s)
    for name in removed_names:
        events = [line[line.index("event="):] for line in deployment.read_log(name).splitlines() if f"_returned shard={shard_id} " in line]
        print_step(f"{name} has logged {len(events)} results for shard {shard_id}: {events[-1:]}")
    if arguments.restarts_removed_nodes:
        # A failed return repeats its batch for 15 s. If that period includes the acceptance, the rows arrive after it.
        deployment.stop_nodes(*removed_names)
    print_step("accept-loss: " + describe_result(deployment.run_command("accept-loss", "--all", seeds=[client_name], check=False)))
    if arguments.restarts_removed_nodes:
        deployment.start_nodes(*removed_names)

    def count_outcomes():
        time.sleep(1)
        values = deployment.run_redis(client_name, token, *(("GET", key) for key in keys))[0]
        return collections.Counter(value.split()[0] if isinstance(value, ErrorReply) else value or "absent" for value in values)

    wait_until(lambda: count_outcomes()["saved"] == len(keys), 20)
    outcomes = count_outcomes()
    print_step(f"the writer reads its {len(keys)} acknowledged keys: {dict(outcomes)}")
    return outcomes["absent"] > 0


if __name__ == "__main__":
    run_reproduction(detect_violation, removed_count=2, return_timeout_s=35, restarts_removed_nodes=1)
