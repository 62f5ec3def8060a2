"""Runs the container of packaging/kubernetes/site.yaml in Linux namespaces, as a kubelet would."""

import itertools
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

import yaml

HOME = Path(__file__).resolve().parents[2]
DOMAIN = "causalkv.shop.svc.cluster.local"
_numbers = itertools.count(10)


def run_shell(script):
    subprocess.run(["bash", "-ec", script], check=True)


class Pod:
    def __init__(self, directory, site):
        """directory has the distribution in image/, the ConfigMap in config/, the Secret in security/, and etc/hosts."""
        manifest = (HOME / "packaging/kubernetes/site.yaml").read_text().replace("SITE", site)
        self.spec = next(yaml.safe_load_all(manifest))["spec"]["template"]["spec"]
        self.container = self.spec["containers"][0]
        self.directory, self.site, self.name = directory, site, f"{site}-0"
        self.host = f"{self.name}.{DOMAIN}"
        self.volume, self.log_file = Path(tempfile.mkdtemp(prefix="volume-", dir=directory)), directory / f"{self.name}.log"
        self.process = None

    def start_container(self, is_registered=True):
        """Each start has a new IP address and an empty /dev/shm. Unless is_registered, the pod's name keeps its old address."""
        number = next(_numbers)
        self.address = f"192.0.2.{number}"
        if is_registered:
            hosts_file = self.directory / "etc/hosts"
            hosts_file.write_text(re.sub(rf".* {self.host}\n", "", hosts_file.read_text()) + f"{self.address} {self.host}\n")
        with open(self.log_file, "a") as log:
            command = ["unshare", "--net", "--mount", "bash", "-ec", self._create_script()]
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        self.process.stdout.readline()
        run_shell(f"ip link add pod{number} type veth peer name eth0 netns {self.process.pid}; ip link set pod{number} master bridge0 up")
        self.process.stdin.close()

    def stop_container(self, signal_number=signal.SIGTERM):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait(self.spec["terminationGracePeriodSeconds"])

    def replace_volume(self, source=None):
        shutil.rmtree(self.volume)
        run_shell(f"cp -a {source} {self.volume}" if source else f"mkdir {self.volume}")

    def is_ready(self):
        """Runs the three probes. Like a kubelet, it does not verify the certificate."""
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))
        ports_by_name = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        try:
            for probe in (self.container[kind + "Probe"]["httpGet"] for kind in ("startup", "liveness", "readiness")):
                opener.open(f"{probe['scheme']}://{self.address}:{ports_by_name[probe['port']]}{probe['path']}", timeout=3).close()
        except OSError:
            return False
        return True

    def _create_script(self):
        security = self.spec["securityContext"]
        sources = {"data": self.volume, "config": self.directory / "config", "security": self.directory / "security"}
        mounts = [(sources[mount["name"]], mount["mountPath"], "ro" if mount.get("readOnly") else "rw")
                  for mount in self.container["volumeMounts"]]
        image_paths = ["/usr", "/bin", "/lib", "/lib64", "/etc/alternatives", "/etc/ld.so.cache", "/sys"]
        mounts += [(path, path, "ro") for path in image_paths if Path(path).exists()]
        mounts += [(self.directory / "image", "/opt/causalkv", "ro"), (self.directory / "etc/hosts", "/etc/hosts", "ro")]
        command = shlex.join(argument.replace("$(POD_NAME)", self.name) for argument in self.container["command"])
        return f"""
            echo; cat
            ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up
            # The policy Always, which changes more than OnRootMismatch.
            chgrp -R {security["fsGroup"]} {self.volume} {sources["security"]}; chmod -R g+rwX {self.volume}
            mount -t tmpfs -o mode=755 none {self.directory}/root; cd {self.directory}/root
            bind_path() {{
              if [[ -d $1 ]]; then mkdir -p ".$2"; else install -D /dev/null ".$2"; fi
              mount --bind -o "$3" "$1" ".$2"
            }}
            {"; ".join(f"bind_path {source} {target} {options}" for source, target, options in mounts)}
            for device in null random urandom; do bind_path /dev/$device /dev/$device rw; done
            mkdir proc tmp dev/shm; ln -s /proc/self/fd dev/fd
            mount -t proc none proc; mount -t tmpfs -o size=64m,noexec none dev/shm
            mount -o remount,noexec{",ro" if self.container["securityContext"]["readOnlyRootFilesystem"] else ""} .
            exec chroot . setpriv --reuid {security["runAsUser"]} --regid {security["runAsGroup"]} --groups {security["fsGroup"]} \\
              --no-new-privs --inh-caps=-all env -i PATH=/usr/bin CAUSALKV_JAVA_OPTS=-Xmx512m {command} >&2"""
