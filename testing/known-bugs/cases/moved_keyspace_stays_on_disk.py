#!/usr/bin/env python3
"""After a keyspace has been restricted to Europe, its values stay readable in the files of a node in America.

Correct result: within the observation time after the change is complete, no file of us1 contains a value of the keyspace.
The control restricts the keyspace before its values are written.
"""

import collections
import re
import secrets
import time
from pathlib import Path

from data_tools import open_cluster, print_step, run_reproduction, wait_until, write_items

ITEM_COUNT = 5000
VALUE_PATTERN = re.compile(rb"passport-[0-9a-f]{24}")


def find_values(node_directory):
    """Returns the values of the keyspace that each directory under node_directory contains."""
    values = collections.defaultdict(set)
    for path in node_directory.rglob("*"):
        try:
            matches = VALUE_PATTERN.findall(path.read_bytes()) if path.is_file() else []
        except FileNotFoundError:
            continue
        if matches:
            values[str(path.relative_to(node_directory))].update(matches)
    return values


def detect_violation(work_directory, arguments):
    write_items(work_directory / "items.jsonl",
                [(f"profiles@us1/{number}", "passport-" + secrets.token_hex(12) + " " + secrets.token_hex(arguments.padding_bytes // 2))
                 for number in range(ITEM_COUNT)])
    with open_cluster(work_directory / "cluster", arguments.base_port, Path(__file__).with_name("two_regions.yaml")) as cluster:
        steps = [("import", work_directory / "items.jsonl"), ("topology", "set-keyspace", "profiles", "--regions", "europe")]
        for step in reversed(steps) if arguments.control else steps:
            print_step(cluster.run_command(*step).stdout.strip().splitlines()[-1])
        redis = cluster.connect_redis()
        node_directory = cluster.directory / "nodes/us1-0"
        start_time = time.monotonic()
        while True:
            values = find_values(node_directory)
            print_step(f"values in the files of us1: { {name: len(found) for name, found in values.items()} }")
            if not values or time.monotonic() - start_time > arguments.observation_s:
                return bool(values)
            # Other traffic at the node, so that it takes a checkpoint in every interval.
            for number in range(300):
                wait_until(lambda: redis.run_command("SET", f"listings@us1/{number}", "x" * 1000) == "OK", 30, "SET succeeds")
                time.sleep(0.1)


run_reproduction(detect_violation, observation_s=210, padding_bytes=0)
