"""Runs one process for each node, as on separate hosts. Each node has its own release, configuration directory and volume.

A release is the root of a built checkout. Nodes are named SITE/INDEX. The working directory must be the root of the newest checkout.
"""

import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path

from process_cluster import ErrorReply, HarnessError, RespConnection, print_step

NEW_RELEASE = Path.cwd()
NODE_JAVA_OPTIONS = "-Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 " + os.environ.get("EXTRA_NODE_JAVA_OPTIONS", "")


def format_topology(site_count, extra_text=""):
    sites = "".join(f"  s{index}: {{region: local}}\n" for index in range(1, site_count + 1))
    return f"name: test\nsites:\n{sites}default_keyspace: {{replicas: 3}}\n{extra_text}"


def describe_result(result):
    return f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()[-600:]}"


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def run_cli(release, *arguments, check=True, timeout_s=150):
    command = [f"{release}/bin/causalkv", *map(str, arguments)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
    except subprocess.TimeoutExpired as error:
        result = subprocess.CompletedProcess(command, -1, (error.stdout or b"").decode(), (error.stderr or b"").decode() + "(timeout)")
    result.stderr = "".join(line for line in result.stderr.splitlines(True) if "MacAddressUtil" not in line)
    if check and result.returncode != 0:
        raise HarnessError(f"{arguments}: {describe_result(result)}")
    return result


class Deployment:
    def __init__(self, root, base_port):
        self.root = Path(root)
        self.next_port = base_port
        self.nodes = {}
        self.is_secure = False
        self.cli_release = NEW_RELEASE
        self.secrets = self.root / "secrets"
        self.children = []
        self.volumes = []

    def allocate_port(self):
        self.next_port += 4
        return self.next_port - 4

    def configure_cluster(self, release, topology_text, sites, is_secure=False):
        self.cli_release, self.is_secure = release, is_secure
        (self.root / "topology.yaml").write_text(topology_text)
        (self.root / "hosts.txt").write_text("".join(f"{site} 127.0.0.1:{self.allocate_port()}\n" for site in sites))
        if is_secure:
            run_cli(release, "security", "init", "--directory", self.secrets, "--host", "127.0.0.1")
        result = run_cli(release, "cluster", "configure", "--topology", self.root / "topology.yaml", "--hosts", self.root / "hosts.txt",
                         "--directory", self.root / "config", "--insecure", "--json")
        for node in json.loads(result.stdout)["nodes"]:
            self.configure_node(f"{node['site']}/{node['index']}", node["id"], node["port"], self.root / "config/cluster-map.bin", release)

    def configure_node(self, name, node_id, port, map_file, release):
        directory = self.root / "hosts" / name.replace("/", "-")
        directory.mkdir(parents=True)
        shutil.copy(map_file, directory / "cluster-map.bin")
        (directory / "node.yaml").write_text(
            f"node_id: {node_id}\ndata_directory: {directory}/volume/data\ncluster_map_file: {directory}/cluster-map.bin\n"
            + (f"security_directory: {self.secrets}/node\n" if self.is_secure else "")
            + f"emulation: {{wan_delay: false, rules_file: {self.root}/emulation.json}}\n"
            + "storage: {row_cache_bytes: 16777216, index_cache_bytes: 16777216, checkpoint_bytes: 33554432}\n")
        self.nodes[name] = {"id": node_id, "port": port, "directory": directory, "release": release, "process": None}

    def start_nodes(self, *names, release=None):
        for name in names:
            node = self.nodes[name]
            node["release"] = release or node["release"]
            with (node["directory"] / "node.log").open("a") as log:
                print(f"==== starting {node['release']}", file=log, flush=True)
                node["process"] = subprocess.Popen(
                    [f"{node['release']}/bin/causalkv", "node", "--config", node["directory"] / "node.yaml"], stdin=subprocess.DEVNULL,
                    stdout=log, stderr=log, env=os.environ | {"CAUSALKV_JAVA_OPTS": NODE_JAVA_OPTIONS})

    def is_running(self, name):
        return self.nodes[name]["process"] is not None and self.nodes[name]["process"].poll() is None

    def signal_nodes(self, names, signal_number):
        for name in filter(self.is_running, names):
            self.nodes[name]["process"].send_signal(signal_number)

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        names = list(filter(self.is_running, names))
        if signal_number == signal.SIGKILL:
            self.signal_nodes(names, signal.SIGSTOP)
        self.signal_nodes(names, signal_number)
        return [self.nodes[name]["process"].wait() for name in names]

    def kill_nodes(self, *names):
        self.stop_nodes(*names, signal_number=signal.SIGKILL)

    def drop_links(self, name_pairs):
        """Replaces the dropped links by both directions of name_pairs."""
        def encode_end(name):
            return {"site": name.split("/")[0], "node_index": int(name.split("/")[1])}

        links = [{"from": encode_end(pair[index]), "to": encode_end(pair[1 - index])} for pair in name_pairs for index in (0, 1)]
        (self.root / "rules.tmp").write_text(json.dumps({"dropped_links": links, "clock_skew_millis": {}, "disk_faults": {}}))
        (self.root / "rules.tmp").rename(self.root / "emulation.json")

    def create_tls_context(self):
        context = ssl.create_default_context(cafile=self.secrets / "node/ca.pem")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return context

    def is_ready(self, name):
        handlers = [urllib.request.HTTPSHandler(context=self.create_tls_context())] if self.is_secure else []
        url = f"http{'s' if self.is_secure else ''}://127.0.0.1:{self.nodes[name]['port'] + 2}/ready"
        with contextlib.suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({}), *handlers).open(url, timeout=1):
            return True
        return False

    def wait_until_ready(self, *names, timeout_s=60):
        for name in names:
            if not wait_until(lambda: self.is_ready(name) or not self.is_running(name), timeout_s) or not self.is_running(name):
                raise HarnessError(f"{name} is not ready after {timeout_s} s: {self.read_log(name)[-1500:]}")

    def restart_node(self, name, release=None, is_awaited=True):
        self.stop_nodes(name)
        self.start_nodes(name, release=release)
        if is_awaited:
            self.wait_until_ready(name)

    def format_seeds(self, names=None):
        return ",".join(f"127.0.0.1:{self.nodes[name]['port']}" for name in names or filter(self.is_running, self.nodes))

    def list_connection_options(self, user="admin", seeds=None):
        return ["--seed", self.format_seeds(seeds)] + (
            ["--ca", self.secrets / "node/ca.pem", "--user", user, "--password-file", self.secrets / f"passwords/{user}.txt"]
            if self.is_secure else [])

    def run_command(self, *arguments, user="admin", seeds=None, release=None, **options):
        return run_cli(release or self.cli_release, *arguments, *self.list_connection_options(user, seeds), **options)

    def start_command(self, *arguments, user="admin"):
        command = [f"{self.cli_release}/bin/causalkv", *arguments, *self.list_connection_options(user)]
        self.children.append(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return self.children[-1]

    def fetch_topology_status(self, **options):
        return json.loads(self.run_command("topology", "status", "--json", **options).stdout)

    def submit_change(self, *arguments, new_sites=(), release=None):
        """Runs 'topology ARGUMENTS --no-wait', starts one new node for each of new_sites, and returns their names."""
        ports = [self.allocate_port() for _ in new_sites]
        addresses = [f"--address={site}=127.0.0.1:{port}" for site, port in zip(new_sites, ports)]
        self.run_command("topology", *arguments, *addresses, "--no-wait")
        names = []
        for site, port in zip(new_sites, ports):
            names.append(f"{site}/{sum(name.startswith(site + '/') for name in self.nodes)}")
            self.run_command("topology", "export-map", self.root / "exported.bin")
            self.configure_node(names[-1], len(self.nodes), port, self.root / "exported.bin", release or self.cli_release)
        self.start_nodes(*names)
        return names

    def connect_redis(self, name, user="admin"):
        connection = RespConnection(self.nodes[name]["port"] + 1)
        if self.is_secure:
            connection.reader.close()
            connection.socket = self.create_tls_context().wrap_socket(connection.socket, server_hostname="127.0.0.1")
            connection.reader = connection.socket.makefile("rb")
            connection.run_command("AUTH", user, (self.secrets / f"passwords/{user}.txt").read_text().strip())
        return connection

    def run_redis(self, name, token, *commands, user="admin"):
        """Runs the commands in the session of token, or in a new one. Returns (replies, token)."""
        try:
            with self.connect_redis(name, user) as connection:
                reply = connection.run_command("SESSION", "IMPORT", token) if token else connection.run_command("SESSION", "RESET")
                if isinstance(reply, ErrorReply):
                    return [reply] * len(commands), token
                return [connection.run_command(*command) for command in commands], connection.run_command("SESSION", "EXPORT")
        except (OSError, socket.timeout) as error:
            return [ErrorReply(f"CONNECTION {error}")] * len(commands), token

    def read_log(self, name):
        return (self.nodes[name]["directory"] / "node.log").read_text(errors="replace")

    def stop_all(self):
        for child in self.children:
            child.kill()
            child.wait()
        self.kill_nodes(*self.nodes)


def run_reproduction(detect_violation, **option_defaults):
    """Runs detect_violation(deployment, arguments). Exits with 1 if it returns true, 0 if false, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--base-port", type=int, default=12000)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--output-directory", help="receives the nodes' logs")
    for name, default in option_defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    arguments = parser.parse_args()
    deployment = Deployment(tempfile.mkdtemp(prefix="causalkv-upgrade-"), arguments.base_port)
    os.environ["XDG_STATE_HOME"] = str(deployment.root / "state")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_violated = detect_violation(deployment, arguments)
    except Exception:
        traceback.print_exc()
        print_step("the harness failed")
        sys.exit(2)
    finally:
        deployment.stop_all()
        if arguments.output_directory:
            Path(arguments.output_directory).mkdir(parents=True, exist_ok=True)
            for log_file in deployment.root.glob("hosts/*/node.log"):
                shutil.copy(log_file, Path(arguments.output_directory) / f"{log_file.parent.name}.log")
        for volume in deployment.volumes:
            volume.unmount()
        shutil.rmtree(deployment.root, ignore_errors=True)
    print("REPRODUCED" if is_violated else "not reproduced")
    sys.exit(1 if is_violated else 0)
