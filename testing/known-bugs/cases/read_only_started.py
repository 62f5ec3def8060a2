"""A node restarts with a configuration directory that has become read-only, after it has run with a writable one.

--case session: its site refuses every Redis command without a token, although all nodes serve.
--case rebuild: with an empty volume it never acknowledges a write, although all its peers have answered.
--control keeps the directory writable. Needs the right to mount.
"""

import shutil
import subprocess
import time

from release_deployment import NEW_RELEASE, ErrorReply, format_topology, print_step, run_reproduction, wait_until
from volumes import enter_mount_namespace

SITES = ["s1", "s2", "s3"]
NAME = "s1/0"


def run_without_token(deployment, *command):
    with deployment.connect_redis(NAME) as connection:
        return connection.run_command(*command)


def detect_session_refusal(deployment):
    deployment.wait_until_ready(NAME)
    time.sleep(20)
    replies = [run_without_token(deployment, *command) for command in (("SET", "greeting", "2"), ("GET", "greeting"))]
    print_step(f"without a token: {replies}")
    print_step(f"with a session: {deployment.run_redis(NAME, None, ('SET', 'other', '1'), ('GET', 'other'))[0]}")
    print_step(f"status --check: exit status {deployment.run_command('status', '--check', check=False).returncode}")
    return all(isinstance(reply, ErrorReply) for reply in replies)


def detect_write_refusal(deployment):
    is_ready = wait_until(lambda: deployment.is_ready(NAME), 60)
    print_step(f"{NAME} is ready within 60 s, with all peers up: {is_ready}")
    deployment.kill_nodes("s2/0")
    time.sleep(10)
    replies = deployment.run_redis("s3/0", None, *[("SET", "other", number) for number in range(3)])[0]
    print_step(f"SET with two of three replicas running: {replies}")
    return not is_ready and "OK" not in replies


def detect_violation(deployment, arguments):
    deployment.configure_cluster(NEW_RELEASE, format_topology(len(SITES)), SITES)
    directory = deployment.nodes[NAME]["directory"]
    config_directory = directory / "etc"
    config_directory.mkdir()
    shutil.move(directory / "cluster-map.bin", config_directory)
    (directory / "node.yaml").write_text((directory / "node.yaml").read_text().replace("/cluster-map.bin", "/etc/cluster-map.bin"))
    deployment.start_nodes(*deployment.nodes)
    deployment.wait_until_ready(*deployment.nodes)
    if not wait_until(lambda: run_without_token(deployment, "SET", "greeting", "1") == "OK", 30):
        raise RuntimeError("the first SET failed")
    deployment.stop_nodes(NAME)
    if arguments.case == "rebuild":
        shutil.rmtree(directory / "volume")
    subprocess.run(["mount", "--bind", "-o", "rw" if arguments.control else "ro", config_directory, config_directory], check=True)
    try:
        deployment.start_nodes(NAME)
        return detect_write_refusal(deployment) if arguments.case == "rebuild" else detect_session_refusal(deployment)
    finally:
        subprocess.run(["umount", "--lazy", config_directory])


enter_mount_namespace()
run_reproduction(detect_violation, case="session")
