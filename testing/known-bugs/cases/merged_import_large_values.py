#!/usr/bin/env python3
"""Two parts of a named import begin on the two sides of a partition, and are run again, unchanged, after the heal.

The second part replaces 256 existing values of 1 MB with short ones. Administrative connections ignore an emulated partition, so
the other side is also paused while a part runs. With --control, the existing values have 100 kB.
"""

import time

from data_tools import describe_result, open_cluster, print_step, run_cli, run_reproduction, write_items

SIDES = [["site1", "site2", "site3"], ["site4", "site5", "site6"]]
ITEM_COUNT = 256


def list_targets(side_index):
    return [f"site:{site}" for site in SIDES[side_index]]


def detect_violation(work_directory, arguments):
    topology = work_directory / "six-sites.yaml"
    topology.write_text("name: six-sites\nsites:\n" + "".join(f"  {site}: {{region: local}}\n" for site in sum(SIDES, []))
                        + "default_keyspace: {replicas: 4}\n")
    keys = [[f"listings/{index}-{number}" for number in range(ITEM_COUNT)] for index in range(2)]
    for index in range(2):
        write_items(work_directory / f"part-{index}", [(key, "imported") for key in keys[index]])
    write_items(work_directory / "old", [(key, "x" * (100_000 if arguments.control else 1_000_000)) for key in keys[1]])

    def run_part(index, *options):
        result = run_cli("import", work_directory / f"part-{index}", "--name", "catalog", "--part", f"{index + 1}/2", *options,
                         "--seed", f"127.0.0.1:{arguments.base_port + 12 * index}", check=False)
        print_step(f"part {index + 1}: {describe_result(result)}")
        return result.returncode

    with open_cluster(work_directory / "cluster", arguments.base_port, topology) as cluster:
        cluster.run_command("import", work_directory / "old")
        time.sleep(2)
        cluster.run_command("cluster", "fault", "partition", *list_targets(0), *[f"--from={target}" for target in list_targets(1)])
        for index in range(2):
            cluster.run_command("cluster", "fault", "pause", *list_targets(1 - index))
            time.sleep(4)
            run_part(index, "--retry-seconds", 0, "--timeout-ms", 3000)
            cluster.run_command("cluster", "heal", "pause", *list_targets(1 - index))
        cluster.run_command("cluster", "heal")
        print_step("healed the partition")
        time.sleep(5)
        exit_statuses = [run_part(index) for index in (0, 1)]
        if exit_statuses[1]:
            exit_statuses[1] = run_part(1)
        connection = cluster.connect_redis()
        missing_count = sum(connection.run_command("GET", key) != "imported" for key in sum(keys, []))
        print_step(f"{missing_count} of {2 * ITEM_COUNT} items are missing")
        return any(exit_statuses) or missing_count > 0


run_reproduction(detect_violation)
