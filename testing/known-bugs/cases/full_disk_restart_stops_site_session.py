"""The only node of a site has a full disk. Its process restarts, with no reboot, after peers
have written 40 MiB. Reads without a token must go on, as they did before the restart. --control leaves the restart out.
--fault real has another program keep the ext4 volume full, which races with the start. The default uses the rules file."""

import json
import threading
import time

from process_cluster import ErrorReply
from release_deployment import NEW_RELEASE, format_topology, print_step, run_reproduction
from volumes import Volume, enter_mount_namespace

SITES = [f"s{number}" for number in range(1, 5)]
FULL_NAME = "s4/0"
KEY = "carts/key"


def keep_volume_full(volume, stop_event):
    while not stop_event.wait(0.005):
        volume.fill()


def read_without_token(deployment, expected):
    deployment.run_redis("s1/0", None, ("SET", KEY, expected))
    time.sleep(2)
    with deployment.connect_redis(FULL_NAME) as connection:
        reply = connection.run_command("GET", KEY)
    print_step(f"{expected}: without a token {reply!r}; in a new session {deployment.run_redis(FULL_NAME, None, ('GET', KEY))[0]}")
    return reply


def write_load(deployment, size_mib):
    deployment.run_redis("s1/0", None, *[("SET", f"carts/large-{index}", "v" * (1 << 15)) for index in range(size_mib << 5)])


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(len(SITES)), SITES)
    node = deployment.nodes[FULL_NAME]
    volume = Volume(node["directory"] / "volume", 1024)
    deployment.volumes.append(volume)
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    time.sleep(3)
    read_without_token(deployment, "healthy")
    stop_event = threading.Event()
    filler = threading.Thread(target=keep_volume_full, args=(volume, stop_event))
    if arguments.fault == "emulated":
        rules = {"dropped_links": [], "clock_skew_millis": {}, "disk_faults": {str(node["id"]): "FULL"}}
        (deployment.root / "emulation.json").write_text(json.dumps(rules))
        stop_event.set()
    filler.start()
    try:
        time.sleep(2)
        write_load(deployment, arguments.load_mib)
        time.sleep(3)
        if isinstance(read_without_token(deployment, "full"), ErrorReply):
            raise RuntimeError("the read failed before the restart")
        if not arguments.control:
            deployment.restart_node(FULL_NAME, is_awaited=False)
        time.sleep(20)
        print_step(f"running: {deployment.is_running(FULL_NAME)}; ready: {deployment.is_ready(FULL_NAME)}")
        is_refused = isinstance(read_without_token(deployment, "restarted"), ErrorReply)
    finally:
        stop_event.set()
        filler.join()
    return is_refused


enter_mount_namespace()
run_reproduction(detect_violation, fault="emulated", load_mib=40)
