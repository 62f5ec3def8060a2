"""A node of an unprivileged user does not start on a default ext4 volume that root has filled, although its reserve is intact.

--control stops filling when the unprivileged user has no free space, so the blocks that ext4 reserves for root stay free.
"""

import os
import signal
import subprocess
import time

from storage_cluster import Cluster, print_step, run_reproduction, wait_until
from volumes import Volume, enter_mount_namespace

USER_ID = 65534
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]
START_COUNT = 6


class DefaultVolume(Volume):
    """Has the default of mkfs.ext4: 5% of the blocks are reserved for root."""

    def __init__(self, mount_point, size_mib):
        super().__init__(mount_point, size_mib)
        self.unmount()
        image_file = self.mount_point.with_suffix(".img")
        subprocess.run(["mkfs.ext4", "-q", "-F", str(image_file)], check=True)
        subprocess.run(["mount", "-o", "loop", str(image_file), str(self.mount_point)], check=True)

    def fill_as_root(self):
        with open(self.filler_file, "ab") as filler:
            for step_bytes in (64 << 20, 1 << 20, 4096):
                try:
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes)
                except OSError:
                    continue


def read_value(node):
    try:
        return node.connect_resp(8).run_command("GET", "items/1")
    except OSError as error:
        return repr(error)


def detect_violation(root, arguments):
    volume = DefaultVolume(root / "volume", 4096)
    cluster = Cluster(root, arguments.base_port, storage={"memory_bytes": 64 << 20})
    node = cluster.nodes[1]
    node.set_config(data_directory=str(volume.mount_point / "data"))
    subprocess.run(["chown", "-R", f"{USER_ID}:{USER_ID}", str(root / "config"), str(volume.mount_point)], check=True)
    root.chmod(0o755)
    fill_volume = volume.fill if arguments.control else volume.fill_as_root
    reserve_file = node.storage_directory / "reserve"
    try:
        node.start(USER_PREFIX)
        cluster.start()
        print_step(f"SET: {node.connect_resp().run_command('SET', 'items/1', 'value')}")
        fill_volume()
        time.sleep(3)
        print_step(f"free_bytes={volume.get_free_bytes()}; GET before the restart: {read_value(node)}")
        node.stop(signal.SIGTERM)
        for _ in range(START_COUNT):
            node.start(USER_PREFIX)
            wait_until(lambda: not node.is_running() or read_value(node) == b"value", 60, 0.5)
            if read_value(node) == b"value":
                print_step("the node serves the value")
                return False
            reserve_bytes = reserve_file.stat().st_size if reserve_file.exists() else None
            print_step(f"exit_status={node.stop()} reserve_bytes={reserve_bytes}; last line: {node.read_log().splitlines()[-1]}")
        return True
    finally:
        cluster.stop()
        volume.unmount()


enter_mount_namespace()
run_reproduction(detect_violation)
