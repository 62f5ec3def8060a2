"""Checks incremental backups to S3, pruning and restores under random faults. Arguments: a seed, and the seconds of faults.

Once, the nodes get time to purge tombstones between two backups: with an even seed they must keep them, and with an odd one need not.
"""

import concurrent.futures
import json
import os
import pathlib
import random
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request

from harness import HOME, Cluster, check_condition, counts, log_event, wait_until
from write_chains import check_cut, export_items, run_chains

TOPOLOGY = (HOME / "testing/audit/five-sites.yaml").read_text()
REPLICATION_SECONDS = 6
PURGE_SECONDS = 130


class S3Server:
    """SeaweedFS on the loopback address, from the path or from where .ci/run installs it."""

    def __init__(self, directory):
        os.environ.update(AWS_ACCESS_KEY_ID="audit", AWS_SECRET_ACCESS_KEY="audit-secret")
        program = shutil.which("weed") or pathlib.Path.home() / ".cache/causalkv/seaweedfs/bin/weed"
        listeners = {f"{service}.port{suffix}": socket.create_server(("127.0.0.1", 0))
                     for service in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")}
        ports = {option: listener.getsockname()[1] for option, listener in listeners.items()}
        for listener in listeners.values():
            listener.close()
        self.url = f"s3://backups/audit?endpoint=http://127.0.0.1:{ports['s3.port']}"
        directory.mkdir()
        options = ("-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=64"
                   " -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.port.iceberg=0 -s3.localSocket=s3.sock").split()
        with open(directory / "log", "w") as log:
            self.process = subprocess.Popen([program, "server", *options, *(f"-{option}={port}" for option, port in ports.items())],
                                            cwd=directory, stdout=log, stderr=log)
        self.probe_url = f"http://127.0.0.1:{ports['filer.port']}/buckets/backups/probe"

    def create_bucket(self):
        """Returns whether the server has accepted an object."""
        try:
            urllib.request.urlopen(urllib.request.Request(self.probe_url, bytes(1 << 16), method="PUT")).close()
            return True
        except OSError:
            return False


class Repository:
    def __init__(self, cluster, url):
        self.cluster, self.url = cluster, url
        self.cuts = {}
        """For each backup's number, the time before which it has all acknowledged writes."""

    def list_numbers(self):
        result = self.cluster.run_command("backup", "list", self.url, "--json", is_offline=True)
        return [backup["number"] for backup in json.loads(result.stdout)["backups"]]

    def create_backup(self, *options, timeout=None):
        """Returns whether the command succeeded. It is killed after timeout seconds."""
        try:
            result = self.cluster.run_command("backup", "create", self.url, *options, check=False, timeout=timeout)
        except subprocess.TimeoutExpired:
            counts["killed backups"] += 1
            return False
        log_event((result.stdout if result.returncode == 0 else result.stderr[-500:]).strip())
        counts[f"backups with status {result.returncode}"] += 1
        return result.returncode == 0

    def prune_backups(self, keep_count):
        self.cluster.run_command("backup", "prune", self.url, f"--keep-last={keep_count}", is_offline=True)

    def check_backup(self, number, chains):
        items = export_items(self.cluster, f"--backup={self.url}", f"--number={number}", is_offline=True)
        check_cut(f"backup {number}", chains, items, *self.cuts[number])

    def check_new_backups(self, chains, start_time):
        """Returns the numbers of the backups that have not been checked before."""
        end_time = time.time()
        numbers = [number for number in self.list_numbers() if number not in self.cuts]
        for number in numbers:
            self.cuts[number] = (start_time, end_time)
            self.check_backup(number, chains)
        return numbers


def run_episode(episode, cluster, repository, server, generator, chains):
    log_event(f"episode: {episode}")
    first_site, second_site = (f"site:{site}" for site in generator.sample(cluster.list_sites(), 2))
    keep_deletes = f"--keep-deletes={generator.choice(['2d', '2d', '2d', '0s'])}"
    start_time = time.time()
    must_succeed = True
    with concurrent.futures.ThreadPoolExecutor() as executor:
        if episode == "two down":
            cluster.run_command("cluster", "fault", generator.choice(["kill", "power_loss"]), first_site, second_site)
            start_time -= REPLICATION_SECONDS
            must_succeed = False
        elif episode == "one down":
            cluster.run_command("cluster", "fault", generator.choice(["kill", "pause", "wipe", "power_loss"]), first_site)
            start_time = time.time()
        elif episode == "killed command":
            repository.create_backup("--full", timeout=generator.uniform(1.5, 5))
        elif episode.startswith("purge"):
            repository.create_backup(f"--keep-deletes={episode.split()[-1]}")
            repository.check_new_backups(chains, start_time)
            time.sleep(PURGE_SECONDS)
            start_time = time.time()
        futures = [executor.submit(repository.create_backup, keep_deletes, "--retry-seconds=25")]
        if episode == "two commands":
            futures.append(executor.submit(repository.create_backup, "--full"))
        time.sleep(generator.uniform(0, 2))
        if episode == "restart":
            cluster.run_command("cluster", "fault", generator.choice(["kill", "wipe", "power_loss"]), first_site)
            cluster.run_command("cluster", "heal")
        elif episode == "prune":
            while not futures[0].done():
                repository.prune_backups(1)
        elif episode == "stalled store":
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(8)
            server.process.send_signal(signal.SIGCONT)
        elif episode == "move":
            cluster.run_command("topology", "set-keyspace", "listings", f"--replicas={generator.choice([3, 4])}",
                                "--allow-lower-protection", check=False)
        success_count = sum(future.result() for future in futures)
    cluster.run_command("cluster", "heal")
    check_condition(success_count or not must_succeed, "a backup succeeds with at most one node down", episode)
    numbers = repository.check_new_backups(chains, start_time)
    check_condition(len(numbers) >= success_count, "a successful backup is listed", f"{episode}: {numbers}")
    cluster.wait_for_repairs()


def main():
    generator = random.Random(int(sys.argv[1]))
    episodes = ["two down", "one down", "killed command", "two commands", "restart", "prune", "stalled store", "move"]
    generator.shuffle(episodes)
    episodes.insert(4, f"purge with keep-deletes {['2d', '0s'][int(sys.argv[1]) % 2]}")
    with Cluster(TOPOLOGY) as cluster:
        server = S3Server(cluster.directory / "s3")
        try:
            repository = Repository(cluster, server.url)
            with run_chains(cluster, 30) as chains:
                wait_until(server.create_bucket)
                start_time = time.time()
                wait_until(repository.create_backup)
                repository.check_new_backups(chains, start_time)
                while time.time() < start_time + int(sys.argv[2]):
                    run_episode(episodes[0], cluster, repository, server, generator, chains)
                    episodes.append(episodes.pop(0))
            repository.prune_backups(3)
            numbers = repository.list_numbers()
            check_condition(numbers[-1] == max(repository.cuts) and len(numbers) <= 3, "pruning keeps the newest backups", numbers)
            for number in numbers:
                repository.check_backup(number, chains)
            cluster.run_command("backup", "verify", server.url)
            cluster.replace_cluster()
            cluster.run_command("backup", "restore", server.url)
            check_cut("the restored cluster", chains, export_items(cluster), repository.cuts[numbers[-1]][0], time.time())
        finally:
            server.process.kill()


main()
