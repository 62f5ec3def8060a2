"""A node restarts with a state directory that has become read-only, after it has run with a writable one.

--case session: its site refuses every Redis command without a token, although all nodes serve.
--case rebuild: with an empty volume it never acknowledges a write, although all its peers have answered.
--control keeps the directory writable. Needs the right to mount.
"""

import subprocess
import time

from process_cluster import list_independent_sites, print_step, run_reproduction
from resp_client import ErrorReply

SITE = "s1"


def detect_session_refusal(cluster):
    cluster.wait_until_ready()
    time.sleep(20)
    replies = [cluster.run_redis(SITE, None, *command)[0] for command in (("SET", "greeting", "2"), ("GET", "greeting"))]
    print_step(f"without a token: {replies}")
    print_step(f"with a session: {cluster.run_redis(SITE, '', 'SET', 'other', '1')[0]!r}")
    print_step(f"status --check: exit status {cluster.run_command('status', '--check', check=False).returncode}")
    return all(isinstance(reply, ErrorReply) for reply in replies)


def detect_write_refusal(cluster):
    is_ready = not cluster.wait_until_ready([SITE], timeout_s=60)
    print_step(f"{SITE} runs: {cluster.is_running(SITE)}; is ready within 60 s, with all peers up: {is_ready}")
    cluster.kill_nodes("s2")
    time.sleep(10)
    replies = [cluster.run_redis("s3", "", "SET", "other", number)[0] for number in range(3)]
    print_step(f"SET with two of three replicas started: {replies}")
    return not is_ready and "OK" not in replies


def detect_violation(cluster, arguments):
    cluster.require_redis(SITE, None, "SET", "greeting", "1")
    cluster.kill_nodes(SITE)
    if arguments.case == "rebuild":
        cluster.delete_directory(SITE)
    state_directory = cluster.get_path(SITE, "started")
    subprocess.run(["mount", "--bind", "-o", "rw" if arguments.control else "ro", state_directory, state_directory], check=True)
    try:
        cluster.start_nodes(SITE)
        return detect_write_refusal(cluster) if arguments.case == "rebuild" else detect_session_refusal(cluster)
    finally:
        subprocess.run(["umount", "--lazy", state_directory])


run_reproduction(detect_violation, list_independent_sites(3), case="session")
