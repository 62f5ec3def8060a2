"""A local cluster for the checks in this directory. Run them with Debian's python3-redis."""

import collections
import json
import os
import pathlib
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import redis

HOME = pathlib.Path(__file__).resolve().parents[3]
sys.path.insert(0, str(HOME / "client/python/src"))
LAUNCHER = shlex.split(os.environ.get("CAUSALKV", str(HOME / "bin/causalkv")))

counts = collections.Counter()
violations = []


def log_event(text):
    print(time.strftime("%H:%M:%S"), text, flush=True)


def check_condition(condition, rule, description):
    counts[f"checked {rule}"] += 1
    if not condition:
        counts[f"VIOLATED {rule}"] += 1
        violations.append(rule)
        if counts[f"VIOLATED {rule}"] <= 10:
            log_event(f"VIOLATION {rule}: {description}")


def run_in_parallel(function, arguments):
    """Calls function for each of arguments in its own thread. An exception is a violation."""
    def call_function(argument):
        try:
            function(argument)
        except Exception:
            check_condition(False, "no exception", f"{argument}: {traceback.format_exc(limit=4)}")

    threads = [threading.Thread(target=call_function, args=(argument,)) for argument in arguments]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def retry_call(function, timeout=90):
    deadline = time.monotonic() + timeout
    while True:
        try:
            return function()
        except redis.RedisError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def wait_until(condition, timeout=120, interval=0.2):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} is still false after {timeout} s")
        time.sleep(interval)


class Cluster:
    """Its directory is kept if a check fails. Leaving the context prints the result, and exits."""

    def __init__(self, topology):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="causalkv-audit-"))
        (self.directory / "topology.yaml").write_text(topology)
        self.start_cluster()

    def start_cluster(self):
        self.run_command("cluster", "start", f"--topology={self.directory}/topology.yaml", "--base-port=0", "--heap=384m",
                         "--storage-memory=32m")
        self.refresh_nodes()

    def replace_cluster(self):
        """Starts a new, empty cluster."""
        self.run_command("cluster", "stop")
        (self.directory / "cluster").rename(self.directory / "replaced-cluster")
        self.start_cluster()

    def __enter__(self):
        return self

    def __exit__(self, error_type, *_):
        self.run_command("cluster", "stop")
        for log_file in self.directory.glob("*/nodes/*/node.log"):
            check_condition("stopped after an internal error" not in log_file.read_text(errors="replace"), "no node crashes", log_file)
        for name, count in sorted(counts.items()):
            print(f"{count:12,}  {name}")
        if violations or error_type:
            print(f"FAILED: see {self.directory}")
        else:
            shutil.rmtree(self.directory)
            print("PASSED")
        if not error_type:
            sys.exit(1 if violations else 0)

    def run_command(self, *arguments, check=True, is_offline=False, timeout=None):
        """An offline command does not use the cluster."""
        log_event(" ".join(arguments))
        cluster_options = [] if is_offline else [f"--directory={self.directory}/cluster"]
        result = subprocess.run([*LAUNCHER, *arguments, *cluster_options], capture_output=True, text=True, timeout=timeout)
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def refresh_nodes(self):
        self.nodes = json.loads(self.run_command("cluster", "status", "--json", check=False).stdout)["nodes"]

    def list_sites(self):
        return sorted({node["site"] for node in self.nodes})

    def wait_for_repairs(self):
        """Waits until every replica is whole again, so that the next loss of a disk is within the fault model."""
        wait_until(lambda: self.run_command("status", "--check", check=False).returncode == 0)

    def connect_redis(self, node, timeout=8):
        return redis.Redis(port=node["resp_port"], socket_timeout=timeout, socket_connect_timeout=timeout, decode_responses=True,
                           encoding_errors="replace")


class Session:
    """Sends commands with SESSION RUN, and moves to the next node after an error."""

    def __init__(self, cluster, node_index=0, token=""):
        self.cluster, self.node_index, self.token = cluster, node_index, token
        self.connection = None

    def run_command(self, *command):
        return self.run_commands(command)

    def run_commands(self, *commands):
        """Returns the last reply."""
        arguments = [argument for command in commands for argument in (len(command), *command)]
        nodes = self.cluster.nodes
        self.connection = self.connection or self.cluster.connect_redis(nodes[self.node_index % len(nodes)])
        try:
            self.token, replies = self.connection.execute_command("SESSION", "RUN", self.token, *arguments)
            if isinstance(replies[-1], redis.RedisError):
                raise replies[-1]
            return replies[-1]
        except redis.RedisError as error:
            counts[f"error {commands[0][0]} {str(error).split()[0]}"] += 1
            self.move_to_node(self.node_index + 1)
            raise

    def retry_command(self, *command):
        return retry_call(lambda: self.run_command(*command))

    def move_to_node(self, node_index):
        self.node_index, self.connection = node_index, None
