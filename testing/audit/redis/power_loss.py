"""Checks P1 on disks that lose unflushed blocks. Arguments: a seed, the seconds of faults, and ext4 or xfs.

It needs root and python3-fusepy.
"""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

import redis

from harness import HOME, Cluster, Session, counts, log_event, wait_until
from write_chains import check_cluster, run_chains

TOPOLOGY = """
name: three-sites
sites: {a: {region: r}, b: {region: r}, c: {region: r}}
keyspaces: {listings: {replicas: 3}, orders: {replicas: 3}}
default_keyspace: {replicas: 3}
round_trip_ms: {a: {b: 2, c: 4}, b: {c: 6}}
"""
SITES = ("a", "b", "c")
VOLUME_BYTES = {"data": 2 << 30, "started": 320 << 20}
FORMAT_COMMANDS = {"ext4": ["mkfs.ext4", "-qF", "-b4096", "-Jsize=4", "-Enodiscard"], "xfs": ["mkfs.xfs", "-qfK", "-ssize=4096"]}
# With a long commit interval, only an fsync makes metadata durable.
MOUNT_OPTIONS = {"ext4": "loop,noinit_itable,commit=300", "xfs": "loop"}


class Volumes:
    """Each node's data directory and state directory, on a disk of its own."""

    def __init__(self, cluster, file_system, exit_stack):
        self.cluster, self.file_system, self.disk_directory = cluster, file_system, cluster.directory / "disks"
        image_directory = cluster.directory / "images"
        self.disk_directory.mkdir()
        image_directory.mkdir()
        for site in SITES:
            for volume, size in VOLUME_BYTES.items():
                with open(image_directory / f"{site}-{volume}", "wb") as image:
                    image.truncate(size)
        server = subprocess.Popen([sys.executable, HOME / "testing/audit/redis/volatile_disks.py", image_directory, self.disk_directory])
        exit_stack.callback(server.terminate)
        wait_until(self.disk_directory.is_mount)
        cluster.run_command("cluster", "stop")
        for site in SITES:
            for volume in VOLUME_BYTES:
                mount_point = self.get_mount_point(site, volume)
                original = mount_point.rename(mount_point.with_suffix(".original"))
                mount_point.mkdir()
                self.format_volume(site, volume)
                self.mount_volume(site, volume)
                exit_stack.callback(subprocess.run, ["umount", mount_point])
                shutil.copytree(original, mount_point, dirs_exist_ok=True)
                subprocess.run(["sync", "--file-system", mount_point], check=True)
        exit_stack.callback(cluster.run_command, "cluster", "stop")
        cluster.run_command("cluster", "start")

    def get_mount_point(self, site, volume):
        return self.cluster.directory / f"cluster/nodes/{site}-0" / volume

    def format_volume(self, site, volume):
        subprocess.run([*FORMAT_COMMANDS[self.file_system], self.disk_directory / f"{site}-{volume}"], check=True)

    def mount_volume(self, site, volume):
        subprocess.run(["mount", "-o", MOUNT_OPTIONS[self.file_system], self.disk_directory / f"{site}-{volume}",
                        self.get_mount_point(site, volume)], check=True)

    def cut_power(self, name_prefix, process_ids, replaced_site):
        """Cuts the power of the sites that start with name_prefix. They stay down until a heal, and replaced_site gets a new data disk."""
        sites = [site for site in SITES if site.startswith(name_prefix)]
        control_file = self.disk_directory / f"power-{name_prefix}"
        # A large flush is part of a checkpoint or a compaction.
        os.truncate(control_file, random.choice([0, 8, 200]))
        wait_until(control_file.read_text, interval=0.001)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        self.cluster.run_command("cluster", "fault", "power_loss", *(f"site:{site}" for site in sites))
        volumes = [(site, volume) for site in sites for volume in VOLUME_BYTES]
        for volume in volumes:
            wait_until(lambda: subprocess.run(["umount", self.get_mount_point(*volume)]).returncode == 0)
        reverted_count = int(control_file.read_text())
        control_file.unlink()
        counts["power losses"] += 1
        counts["reverted blocks"] += reverted_count
        log_event(f"reverted {reverted_count} blocks; the replaced disk is {replaced_site}")
        if replaced_site:
            self.format_volume(replaced_site, "data")
        for volume in volumes:
            self.mount_volume(*volume)


def write_filler(cluster, stop_event):
    """Keeps the log, the checkpoints and the compactions busy."""
    session = Session(cluster)
    while not stop_event.is_set():
        items = [part for _ in range(200) for part in (f"filler{random.randrange(50_000)}", random.randbytes(1000))]
        with contextlib.suppress(redis.RedisError):
            session.run_command("MSET", *items)
        time.sleep(0.03)


def run_episode(cluster, volumes, generator):
    cluster.refresh_nodes()
    process_ids = {node["site"]: node["pid"] for node in cluster.nodes}
    first_site, second_site, _ = generator.sample(SITES, 3)
    match generator.choice(["one site", "all sites", "two copies", "two copies"]):
        case "one site":
            time.sleep(generator.uniform(1, 4))
            volumes.cut_power(first_site, [process_ids[first_site]], None)
        case "all sites":
            time.sleep(generator.uniform(1, 4))
            volumes.cut_power("", process_ids.values(), None)
        case "two copies":
            # One disk remains that has the latest writes.
            cluster.run_command("cluster", "fault", "partition", f"site:{first_site}")
            time.sleep(generator.uniform(3, 8))
            volumes.cut_power("", process_ids.values(), second_site)
    cluster.run_command("cluster", "heal")
    cluster.wait_for_repairs()


def main():
    generator = random.Random(int(sys.argv[1]))
    with Cluster(TOPOLOGY) as cluster, contextlib.ExitStack() as exit_stack:
        volumes = Volumes(cluster, sys.argv[3], exit_stack)
        stop_event = threading.Event()
        exit_stack.callback(stop_event.set)
        threading.Thread(target=write_filler, args=(cluster, stop_event)).start()
        with run_chains(cluster, 18) as chains:
            deadline = time.monotonic() + int(sys.argv[2])
            while time.monotonic() < deadline:
                run_episode(cluster, volumes, generator)
                check_cluster(f"after power loss {counts['power losses']}", cluster, chains)
        check_cluster("at the end", cluster, chains)


main()
