#!/usr/bin/env python3
"""With two of six groups down and an unfinished import of another keyspace, DEL of a writable key must succeed.

Part 1 of 2 of an import of 'listings' has run. Two sites are killed. Every key has four replicas, so all keys stay writable.
The script sets and deletes keys of 'carts'. With --control both parts run, so the import has ended.
"""

import collections
import time

from data_tools import RespError, open_cluster, print_step, run_reproduction, write_items


def detect_violation(work_directory, arguments):
    topology = work_directory / "six-sites.yaml"
    topology.write_text("name: six-sites\nsites:\n" + "".join(f"  site{index}: {{region: local}}\n" for index in range(1, 7))
                        + "default_keyspace: {replicas: 4}\n")
    with open_cluster(work_directory / "cluster", arguments.base_port, topology) as cluster:
        for part in range(1, 3 if arguments.control else 2):
            write_items(work_directory / f"part-{part}", [(f"listings/{part}", "imported")])
            cluster.run_command("import", work_directory / f"part-{part}", "--name", "catalog", "--part", f"{part}/2")
        connection = cluster.connect_redis()
        cluster.run_command("cluster", "fault", "kill", "site:site5", "site:site6")
        time.sleep(8)
        outcome_counts = collections.Counter()
        for key in (f"carts/{index}" for index in range(20)):
            set_reply, del_reply = connection.run_command("SET", key, "bicycle"), connection.run_command("DEL", key)
            is_refused = set_reply == "OK" and isinstance(del_reply, RespError)
            outcome_counts["refused" if is_refused else f"SET {set_reply}, DEL {del_reply}"] += 1
            if is_refused and outcome_counts["refused"] == 1:
                print_step(f"SET {key}: OK; DEL: {del_reply}; GET: {connection.run_command('GET', key)}")
        print_step(dict(outcome_counts))
        return outcome_counts["refused"] > 0


run_reproduction(detect_violation)
