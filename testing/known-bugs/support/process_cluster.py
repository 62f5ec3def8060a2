"""Runs a local cluster and injects faults with signals, file copies and the documented emulation rules file.

The working directory must be the root of a checkout. Nodes are named SITE/INDEX; SITE alone means index 0.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

from resp_client import ErrorReply, RespConnection

START_TIME = time.monotonic()


def print_step(text):
    print(f"{time.monotonic() - START_TIME:6.1f} s {text}", flush=True)


class HarnessError(Exception):
    pass


def wait_until(condition, timeout_s):
    """Returns the last result of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def run_cli(*arguments, check=True):
    result = subprocess.run(["bin/causalkv", *map(str, arguments)], capture_output=True, text=True, timeout=200)
    if check and result.returncode != 0:
        raise HarnessError(f"bin/causalkv {arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def describe_result(result):
    return f"exit status {result.returncode}: {' '.join((result.stdout + result.stderr).split())[-400:]}"


def list_independent_sites(count):
    """Returns the text of a topology of the sites s1 to s<count>, each of which is its own failure group."""
    sites = "".join(f"  s{index}: {{region: local}}\n" for index in range(1, count + 1))
    return f"name: independent\nsites:\n{sites}keyspaces:\n  listings: {{replicas: 3}}\n" + (
        "  messages: {replicas: 4}\n" if count > 3 else "") + "default_keyspace: {replicas: 3}\n"


class ProcessCluster:
    start_options = ("--heap", "384m", "--storage-memory", "64m", "--jvm-option=-XX:TieredStopAtLevel=1")

    def __init__(self, root, topology_text, base_port, nodes_per_site=1):
        self.root = Path(root)
        self.directory = self.root / "cluster"
        self.topology_file = self.root / "topology.yaml"
        self.topology_file.write_text(topology_text)
        self.base_port = base_port
        self.nodes_per_site = nodes_per_site
        self.nodes = {}
        self.children = {}
        self.dropped_links = set()
        self.clock_skews_ms = {}
        self.disk_faults = {}

    def start_cluster(self):
        run_cli("cluster", "start", "--directory", self.directory, "--topology", self.topology_file,
                "--base-port", self.base_port, "--nodes-per-site", self.nodes_per_site, *self.start_options)
        self.record_new_nodes()
        self.record_placement()

    def record_placement(self):
        placement = json.loads(run_cli("placement", "--topology", self.topology_file, "--json").stdout)
        self.replica_sites = {f"{home['keyspace']}@{home['home']}": home["sites"] for home in placement["homes"]}
        self.sites = sorted({node["site"] for node in self.nodes.values()})

    def record_new_nodes(self):
        for node in json.loads(run_cli("cluster", "status", "--directory", self.directory, "--json").stdout)["nodes"]:
            name = f"{node['site']}/{node['index']}"
            if name not in self.nodes or self.nodes[name]["id"] < node["id"]:
                node["command"] = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
                self.nodes[name] = node

    def get_node(self, name):
        return self.nodes[name if "/" in name else name + "/0"]

    def is_running(self, name):
        node = self.get_node(name)
        if node["id"] in self.children:
            return self.children[node["id"]].poll() is None
        with contextlib.suppress(OSError):
            return str(self.directory) in Path(f"/proc/{node['pid']}/cmdline").read_text()
        return False

    def send_signal(self, names, signal_number):
        for name in filter(self.is_running, names):
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.get_node(name)["pid"], signal_number)

    def pause_nodes(self, *names):
        self.send_signal(names, signal.SIGSTOP)

    def kill_nodes(self, *names):
        """Suspends all nodes first, so that none sees the connections of another one close."""
        self.pause_nodes(*names)
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            self.wait_until_stopped(name)

    def wait_until_stopped(self, name):
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and (self.is_running(name) or self.is_listening(name)):
            time.sleep(0.01)

    def is_listening(self, name):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.get_node(name)["port"]), 1):
            return True
        return False

    def start_nodes(self, *names):
        for name in names:
            node = self.get_node(name)
            if not self.is_running(name):
                with open(node["log_file"], "ab") as log:
                    self.children[node["id"]] = subprocess.Popen(node["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
                node["pid"] = self.children[node["id"]].pid

    def run_command(self, *arguments, check=True):
        """Runs a command of bin/causalkv with the running nodes as its seeds."""
        seeds = ",".join(f"127.0.0.1:{self.nodes[name]['port']}" for name in filter(self.is_running, self.nodes))
        return run_cli(*arguments, "--seed", seeds, check=check)

    def add_node(self, site):
        """Adds the node SITE/1, and starts it."""
        node_id, old_node = len(self.nodes), self.get_node(site)
        port, directory = self.base_port + 4 * node_id, self.directory / "nodes" / f"{site}-1"
        self.run_command("topology", "add-node", site, "--address", f"{site}=127.0.0.1:{port}", "--no-wait")
        directory.mkdir()
        self.run_command("topology", "export-map", directory / "cluster-map.bin")
        old_config = Path(old_node["command"][-1])
        (directory / "node.yaml").write_text(
            old_config.read_text().replace(str(old_config.parent), str(directory))
            .replace(f"node_id: {old_node['id']}", f"node_id: {node_id}"))
        self.nodes[f"{site}/1"] = dict(
            id=node_id, site=site, pid=0, port=port, resp_port=port + 1, http_port=port + 2, log_file=directory / "node.log",
            command=[*old_node["command"][:-1], str(directory / "node.yaml")])
        self.start_nodes(f"{site}/1")

    def get_path(self, name, part="data"):
        """part is 'data' (the volume) or 'started' (the host's records)."""
        return Path(self.get_node(name)["data_directory"]).parent / part

    def clear_memory(self, name):
        """Deletes the stopped node's batch counter in shared memory, and invalidates its counter file's write stamp, as a reboot does."""
        for counter_file in self.get_path(name, "started").glob(f"*-node-{self.get_node(name)['id']}-batches"):
            counter_file.touch()
            for copy in Path("/dev/shm").glob(f"causalkv-*/{counter_file.name}-*"):
                copy.unlink()

    def delete_directory(self, name, part="data"):
        shutil.rmtree(self.get_path(name, part), ignore_errors=True)

    def unmount_volume(self, name):
        self.get_path(name).rename(self.get_path(name, "data.volume"))

    def write_rules(self):
        def encode_endpoint(name):
            site, _, index = name.partition("/")
            return {"site": site, "node_index": int(index) if index else -1}

        rules = {
            "dropped_links": [{"from": encode_endpoint(a), "to": encode_endpoint(b)} for a, b in sorted(self.dropped_links)],
            "clock_skew_millis": {str(self.get_node(name)["id"]): skew for name, skew in self.clock_skews_ms.items()},
            "disk_faults": {str(self.get_node(name)["id"]): fault for name, fault in self.disk_faults.items()}}
        (self.directory / "rules.tmp").write_text(json.dumps(rules))
        (self.directory / "rules.tmp").rename(self.directory / "emulation.json")

    def drop_links(self, senders, receivers, is_two_way=True):
        links = {(a, b) for a in senders for b in receivers if a != b}
        self.dropped_links |= links | ({(b, a) for a, b in links} if is_two_way else set())
        self.write_rules()

    def isolate_sites(self, *sites):
        self.drop_links(sites, [site for site in self.sites if site not in sites])

    def heal_links(self):
        self.dropped_links = set()
        self.write_rules()

    def is_ready(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{self.get_node(name)['http_port']}/ready", timeout=1):
            return True
        return False

    def fetch_metrics(self, name):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://127.0.0.1:{self.get_node(name)['http_port']}/metrics", timeout=10) as response:
            return response.read().decode()

    def wait_until_ready(self, names=None, timeout_s=40):
        """Returns the nodes that are not ready after timeout_s."""
        deadline = time.monotonic() + timeout_s
        while (pending := [name for name in names or self.nodes if not self.is_ready(name)]) and time.monotonic() < deadline:
            time.sleep(0.1)
        return pending

    def run_redis(self, name, token, *command):
        """Runs one command with SESSION RUN, and returns (reply, token). The token None selects the site's session."""
        try:
            with RespConnection(self.get_node(name)["resp_port"]) as connection:
                if token is None:
                    return connection.run_command(*command), None
                reply = connection.run_command("SESSION", "RUN", token, len(command), *command)
        except OSError as error:
            return ErrorReply(f"CONNECTION {error}"), token
        return (reply, token) if isinstance(reply, ErrorReply) else (reply[1][0], reply[0])

    def retry_redis(self, name, token, *command, timeout_s=20):
        """As run_redis, but repeats a failed command until timeout_s has passed."""
        deadline = time.monotonic() + timeout_s
        while True:
            reply, token = self.run_redis(name, token, *command)
            if not isinstance(reply, ErrorReply) or time.monotonic() > deadline:
                return reply, token
            time.sleep(0.2)

    def require_redis(self, name, token, *command):
        reply, token = self.retry_redis(name, token, *command)
        if isinstance(reply, ErrorReply):
            raise HarnessError(f"{command[:2]} failed at {name}: {reply}")
        return reply, token

    def read_log(self, name):
        return Path(self.get_node(name)["log_file"]).read_text(errors="replace")

    def copy_logs(self, output_directory):
        Path(output_directory).mkdir(parents=True, exist_ok=True)
        for log_file in self.directory.glob("nodes/*/node.log"):
            shutil.copy(log_file, Path(output_directory) / f"{log_file.parent.name}.log")

    def stop_cluster(self):
        self.kill_nodes(*self.nodes)
        run_cli("cluster", "stop", "--directory", self.directory, check=False)


@contextlib.contextmanager
def open_cluster(cluster_class, topology_text, base_port, nodes_per_site, output_directory):
    root = tempfile.mkdtemp(prefix="causalkv-history-")
    cluster = cluster_class(root, topology_text, base_port, nodes_per_site)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()
        if output_directory:
            cluster.copy_logs(output_directory)
        shutil.rmtree(root, ignore_errors=True)


def run_reproduction(detect_violation, topology_text, nodes_per_site=1, cluster_class=ProcessCluster, **option_defaults):
    """Runs detect_violation(cluster, arguments). Exits with 1 if it returns true, 0 if false, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--base-port", type=int, default=10000)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--output-directory", help="receives the nodes' logs")
    for name, default in option_defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    arguments = parser.parse_args()
    try:
        with open_cluster(cluster_class, topology_text, arguments.base_port, nodes_per_site, arguments.output_directory) as cluster:
            is_violated = detect_violation(cluster, arguments)
    except Exception:
        traceback.print_exc()
        print("harness failure")
        sys.exit(2)
    print("REPRODUCED" if is_violated else "not reproduced")
    sys.exit(1 if is_violated else 0)
