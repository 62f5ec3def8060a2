"""Drains a site of a local cluster with --no-wait, lets the change complete, and then stops and starts the cluster.

'cluster start' must return once all nodes of the cluster are ready. With --control, 'topology wait' runs after the drain.
"""

import asyncio

from cluster_map import fetch_map
from host_deployment import format_topology, print_step, run_cli, run_reproduction

SITES = ["site1", "site2", "site3", "site4"]
START_TIMEOUT_S = 90


async def detect_violation(deployment, arguments):
    directory = ("--directory", deployment.root / "cluster")
    (deployment.root / "topology.yaml").write_text(format_topology(SITES))
    try:
        await run_cli("cluster", "start", *directory, "--topology", deployment.root / "topology.yaml", "--base-port",
                      arguments.base_port, "--heap", "320m", "--storage-memory", "64m", "--jvm-option=-XX:TieredStopAtLevel=1")
        await run_cli("topology", "drain-site", "site4", "--no-wait", *directory)
        while "site4/0" in (await fetch_map(arguments.base_port)).ports_by_name:
            await asyncio.sleep(0.5)
        await asyncio.sleep(5)
        print_step((await run_cli("topology", "wait" if arguments.control else "status", *directory))[1].splitlines()[-1])
        await run_cli("cluster", "stop", *directory)
        status, _, errors = await run_cli("cluster", "start", *directory, check=False, timeout_s=START_TIMEOUT_S)
        print_step(f"cluster start: {f'no result after {START_TIMEOUT_S} s' if status == -9 else f'exit status {status}'} "
                   f"{errors.strip()[-200:]}")
        check_status, output, _ = await run_cli("status", "--check", *directory, check=False)
        print_step(f"status --check: exit status {check_status}: {output.splitlines()[:2]}")
        return status != 0 and check_status == 0
    finally:
        await run_cli("cluster", "stop", *directory, check=False)


run_reproduction(detect_violation)
