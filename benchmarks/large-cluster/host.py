"""Starts, fails and stops the nodes of one host."""

import contextlib
import json
import os
import pathlib
import signal
import subprocess
import sys
import time
import urllib.request

from plan import LAUNCHER, SLOW_DISK_MS

POLL_INTERVAL_SECONDS = 0.02
READY_TIMEOUT_SECONDS = 300


class NodeProcess:
    def __init__(self, plan, node):
        self.node = node
        self.name = "{site}-{index}".format(**node)
        self.data_directory = plan.directory / "data" / self.name
        self.log_file = plan.directory / "logs" / f"{self.name}.log"
        self.pid_file = self.log_file.with_suffix(".pid")
        self.counter_file = plan.directory / "config/started" / f"cluster-{plan.cluster_id:08x}-node-{node['id']}-batches"

    def start_process(self):
        self.log_file.parent.mkdir(exist_ok=True)
        with open(self.log_file, "a") as log:
            process = subprocess.Popen([LAUNCHER, "node", "--config", self.node["config_file"]],
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)
        self.pid_file.write_text(str(process.pid))

    def is_running(self):
        try:
            return self.node["config_file"].encode() in pathlib.Path("/proc", self.pid_file.read_text(), "cmdline").read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            return False

    def send_signal(self, signal_number):
        if self.is_running():
            os.kill(int(self.pid_file.read_text()), signal_number)

    def erase_boot_state(self):
        """Once the killed process has ended, removes its evidence that the host has kept running, as EmulatedReboot does."""
        while self.is_running():
            time.sleep(POLL_INTERVAL_SECONDS)
        with contextlib.suppress(FileNotFoundError):
            os.utime(self.counter_file, (0, 0))
        for path in pathlib.Path("/dev/shm").glob(f"causalkv-*/{self.counter_file.name}-*"):
            path.unlink()

    def set_disk_latency(self, latency_ms):
        rules = {"dropped_links": [], "clock_skew_millis": {}, "disk_faults": {},
                 "disk_latency_millis": {self.node["id"]: latency_ms} if latency_ms else {}}
        temporary_file = self.data_directory / "emulation.tmp"
        temporary_file.write_text(json.dumps(rules))
        temporary_file.replace(self.data_directory / "emulation.json")

    def is_ready(self):
        try:
            urllib.request.urlopen("http://{host}:{http_port}/ready".format(**self.node), timeout=5).close()
            return True
        except OSError:
            return False


class Host:
    def __init__(self, plan, name):
        self.plan = plan
        self.processes_by_id = {node["id"]: NodeProcess(plan, node) for node in plan.nodes if node["host"] == name}
        if not self.processes_by_id:
            sys.exit(f"host={name} has no node in {plan.directory / 'hosts.txt'}")

    def start_nodes(self):
        """Returns once the nodes serve, for which all other hosts must start theirs too."""
        subprocess.run([LAUNCHER, "create-aot-cache"], check=True, stdout=sys.stderr)
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for process in self.processes_by_id.values():
            process.start_process()
        for process in self.processes_by_id.values():
            while not process.is_ready():
                if time.monotonic() > deadline:
                    sys.exit(f"node={process.name} is not ready after {READY_TIMEOUT_SECONDS} s; see {process.log_file}")
                time.sleep(0.5)

    def inject_faults(self, start_time):
        """A power loss suspends the process, so that its peers get no reset until the heal."""
        for second in sorted({second for fault in self.plan.faults for second in (fault.start_second, fault.end_second)}):
            time.sleep(max(0, start_time + second - time.time()))
            failed, healed = self.find_changes("power_loss", second)
            for process in failed:
                process.send_signal(signal.SIGSTOP)
            for process in healed:
                process.send_signal(signal.SIGKILL)
            for process in healed:
                process.erase_boot_state()
                process.start_process()
            for processes, latency_ms in zip(self.find_changes("slow_disk", second), (SLOW_DISK_MS, 0)):
                for process in processes:
                    process.set_disk_latency(latency_ms)

    def find_changes(self, action, second):
        """Returns the processes for which `action` begins at `second`, and those for which it ends."""
        before, after = (self.plan.find_node_ids(action, each) & self.processes_by_id.keys() for each in (second - 1, second))
        return [[self.processes_by_id[node_id] for node_id in node_ids] for node_ids in (after - before, before - after)]

    def stop_nodes(self):
        for process in self.processes_by_id.values():
            process.send_signal(signal.SIGKILL)
        for process in self.processes_by_id.values():
            process.erase_boot_state()
