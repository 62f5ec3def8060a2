"""Under writes of 4 MB, short pauses of one node at a time must stop no node of default size.

The control leaves the pauses out. With --reader-count, a partition of 60 MB is also read repeatedly.
"""

import signal
import time

from core_cluster import Driver, print_step, run_reproduction


def detect_violation(cluster, arguments):
    topology = ("name: independent\nsites:\n" + "".join(f"  site{index + 1}: {{region: local}}\n" for index in range(arguments.site_count))
                + "default_keyspace: {replicas: 3}\n")
    options = [f"--jvm-option={option}" for option in arguments.jvm_options.split()]
    cluster.start_nodes(topology, arguments.heap, arguments.storage_memory, options)
    sites = list(cluster.nodes)
    writers = [Driver(cluster, site, "512m") for site in sites]
    if arguments.reader_count:
        writers[0].run_command("put", "photos/album/#", 15, 1, 4_000_000)
        Driver(cluster, sites[-1], "768m").send_command("partition", "photos/album", 100_000, arguments.reader_count)
    for index, writer in enumerate(writers):
        writer.send_command("put", f"photos/{index}-#", 100_000, arguments.concurrency, 4_000_000)
    for index in range(arguments.pause_count):
        paused_site = sites[index % len(sites)]
        if not arguments.control:
            cluster.send_signal(paused_site, signal.SIGSTOP)
        time.sleep(arguments.pause_seconds)
        cluster.send_signal(paused_site, signal.SIGCONT)
        time.sleep(arguments.interval_seconds)
        stopped_sites = [site for site in sites if not cluster.is_running(site)]
        print_step(f"{paused_site} paused: {not arguments.control}; exited: {stopped_sites}")
        for site in stopped_sites:
            print_step(f"{site}: {cluster.find_fatal_lines(site)}")
        if stopped_sites:
            return True
    return False


run_reproduction(detect_violation, heap="307m", storage_memory="205m", jvm_options="", site_count=5, concurrency=8, reader_count=0,
                 pause_seconds=1.5, interval_seconds=1.5, pause_count=15)
