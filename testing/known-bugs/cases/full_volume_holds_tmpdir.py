"""A node whose java.io.tmpdir is on its full data volume, as on a host with one file system, exits at its first start.

--control leaves java.io.tmpdir on another volume.
"""

import signal
import time

from storage_cluster import Cluster, print_step, run_reproduction, wait_until
from volumes import Volume, enter_mount_namespace


def read_value(node):
    try:
        return node.connect_resp(8).run_command("GET", "items/1")
    except OSError as error:
        return repr(error)


def detect_violation(root, arguments):
    volume = Volume(root / "volume", 1024)
    cluster = Cluster(root, arguments.base_port, storage={"memory_bytes": 64 << 20})
    node = cluster.nodes[1]
    node.set_config(data_directory=str(volume.mount_point / "data"))
    temporary_directory = (root if arguments.control else volume.mount_point) / "tmp"
    temporary_directory.mkdir()
    java_options = f"-Xmx384m -XX:+UseParallelGC -XX:ParallelGCThreads=2 -Djava.io.tmpdir={temporary_directory}"
    try:
        node.start(CAUSALKV_JAVA_OPTS=java_options)
        cluster.start()
        print_step(f"SET: {node.connect_resp().run_command('SET', 'items/1', 'value')}")
        volume.fill()
        time.sleep(3)
        print_step(f"free_bytes={volume.get_free_bytes()}; GET before the restart: {read_value(node)}")
        node.stop(signal.SIGTERM)
        volume.fill()
        node.start(CAUSALKV_JAVA_OPTS=java_options)
        wait_until(lambda: not node.is_running() or read_value(node) == b"value", 60, 0.5)
        value = read_value(node)
        causes = [line for line in node.read_log().splitlines() if "java.io.tmpdir" in line]
        print_step(f"GET after the restart: {value}; exit_status={node.process.poll()}; causes={causes}")
        return value != b"value"
    finally:
        cluster.stop()
        volume.unmount()


enter_mount_namespace()
run_reproduction(detect_violation)
