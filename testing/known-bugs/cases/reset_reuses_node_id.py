"""Adds a node, resets the control plane from nodes that missed that map, adds another node, and starts the first one again.

With --control, the nodes that run the reset have received that map.
"""

import asyncio
import collections
import time

from host_deployment import describe_reply, format_topology, print_step, run_reproduction

SITES = [f"site{number}" for number in range(1, 8)]
VOTER_NAMES = [f"{site}/0" for site in SITES[:5]]
NON_VOTER_NAMES = [f"{site}/0" for site in SITES[5:]]
# site1 holds no replica, so its new node changes no shard, and every other node may continue after the reset.
TOPOLOGY = format_topology(SITES, "default_keyspace: {replicas: 3, regions: [local]}\n").replace("local", "edge", 1)


async def count_write_outcomes(deployment, name, duration_s):
    outcomes = collections.Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        reply = await deployment.run_without_token(name, "SET", f"orders@site7/order-{outcomes.total()}", "value")
        outcomes[describe_reply(reply)] += 1
    return dict(outcomes)


async def add_node(deployment, site):
    await deployment.submit_change("add-node", site, new_sites=[site])
    (name,) = await deployment.configure_new_nodes()
    await deployment.start_nodes([name])
    await deployment.list_unready_names([name], 10)
    return name


async def detect_violation(deployment, arguments):
    await deployment.create_cluster(TOPOLOGY, SITES)
    await deployment.run_change("set-keyspace", "orders")
    await asyncio.sleep(2)
    if not arguments.control:
        await deployment.stop_nodes(NON_VOTER_NAMES)
    first_name = await add_node(deployment, "site1")
    await deployment.stop_nodes(list(deployment.processes))
    await deployment.start_nodes(NON_VOTER_NAMES)
    await asyncio.sleep(6)
    await deployment.run_command("topology", "reset-control", "--force")
    await deployment.start_nodes(VOTER_NAMES)
    await deployment.wait_until_ready(VOTER_NAMES + NON_VOTER_NAMES)
    await deployment.refresh_map()
    second_name = await add_node(deployment, "site7")
    print_step(f"change: {await deployment.wait_for_change(60) or 'complete'}")
    node_ids = {name: deployment.processes[name]["id"] for name in (first_name, second_name)}
    print_step(f"node ids {node_ids}; writes at {second_name}: {await count_write_outcomes(deployment, second_name, 5)}")
    log_offsets = {name: len(deployment.read_log(name)) for name in deployment.processes}
    await deployment.start_nodes([first_name])
    await asyncio.sleep(8)
    outcomes = await count_write_outcomes(deployment, second_name, 20)
    disconnection_count = sum(deployment.read_log(name)[offset:].count("peer_disconnected") for name, offset in log_offsets.items())
    print_step(f"after the return of {first_name}: running={deployment.is_running(first_name)}; writes at {second_name}: {outcomes}; "
               f"{disconnection_count} logged disconnections")
    return node_ids[first_name] == node_ids[second_name]


run_reproduction(detect_violation, timeout_s=400)
