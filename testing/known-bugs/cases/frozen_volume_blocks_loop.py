"""While the data volume of a node under load is frozen, the node answers nothing: no cached read and no /health.

--control has the same load and freeze, with limits.poll_interval_micros=0, so that the event loop submits no log write.
"""

import socket
import threading
import time
from pathlib import Path


from cluster_map import encode_bytes, encode_key
from native_client import encode_frame, encode_hello
from storage_cluster import HOST, Cluster, print_step, run_reproduction, wait_until
from volumes import Volume, enter_mount_namespace

ATTEMPT_COUNT = 20
MAX_FREEZE_S = 30
GET_TYPE = 4
VALUE_TYPE = 3
EMPTY_CONTEXT = bytes(10)
# The read mode LATEST, as a last resort.
GET_FRAME = encode_frame(GET_TYPE, 2, encode_bytes(encode_key("items/0")) + EMPTY_CONTEXT + b"\0\1")


def connect_native(node, timeout_s):
    connection = socket.create_connection((HOST, node.port), timeout_s)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(encode_hello())
    return connection


def send_gets(node, stop_event):
    """Sends about 3,000 gets a second without waiting for replies, as independent clients do."""
    while not stop_event.is_set():
        try:
            connection = connect_native(node, 30)
            threading.Thread(target=discard_replies, args=(connection,), daemon=True).start()
            while not stop_event.is_set():
                connection.sendall(GET_FRAME * 4)
                time.sleep(0.001)
        except OSError:
            time.sleep(0.2)


def discard_replies(connection):
    try:
        while connection.recv(65536):
            pass
    except OSError:
        pass


def read_value(node):
    try:
        with connect_native(node, 5) as connection, connection.makefile("rb") as reader:
            connection.sendall(GET_FRAME)
            frame = [reader.read(int.from_bytes(reader.read(4), "big")) for _ in range(2)][1]
        return b"value" if frame[:1] == bytes([VALUE_TYPE]) and b"value" in frame else frame
    except OSError as error:
        return repr(error)


def list_blocked_threads(node):
    return [((task / "comm").read_text().strip(), (task / "wchan").read_text(), (task / "syscall").read_text().split()[0])
            for task in Path(f"/proc/{node.process.pid}/task").iterdir() if ") D " in (task / "stat").read_text()]


def detect_violation(root, arguments):
    volume = Volume(root / "volume", 1024)
    cluster = Cluster(root, arguments.base_port, storage={"memory_bytes": 64 << 20})
    node = cluster.nodes[1]
    node.set_config(data_directory=str(volume.mount_point / "data"))
    if arguments.control:
        node.set_config(limits={"poll_interval_micros": 0})
    stop_event = threading.Event()
    try:
        cluster.start()
        node.connect_resp().run_command("SET", "items/0", "value")
        threading.Thread(target=send_gets, args=(node, stop_event), daemon=True).start()
        time.sleep(10)
        deadline = time.monotonic() + 150
        for _ in range(ATTEMPT_COUNT):
            is_polling = wait_until(lambda: node.read_metrics().get("poll_interval_seconds"), 0 if arguments.control else 5, 0.05)
            if read_value(node) != b"value":
                raise RuntimeError("the key is not readable before the fault")
            volume.freeze(MAX_FREEZE_S)
            time.sleep(0.5)
            health = node.fetch_http("/health", 3)
            value = read_value(node)
            print_step(f"frozen: polling={bool(is_polling)} GET={value} /health={health!r} "
                       f"blocked threads (name, wchan, system call)={list_blocked_threads(node)}")
            volume.thaw()
            if value != b"value" and health is None:
                print_step(f"thawed: GET={read_value(node)}")
                return True
            if time.monotonic() > deadline:
                break
            time.sleep(3)
        return False
    finally:
        stop_event.set()
        volume.thaw()
        cluster.stop()
        volume.unmount()


enter_mount_namespace()
run_reproduction(detect_violation)
