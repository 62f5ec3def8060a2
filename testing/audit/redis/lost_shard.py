"""Checks the merge and the acceptance of a lost shard. Arguments: a source, and the seconds for which deletes are purged.

Nodes 0 and 1 lose their disks, with writes that node 2 has missed. The source is a backup or a volume of node 0. An "old-backup" or
"old-volume" has keys whose deletes node 2 has. A "new-backup" or "new-volume" has deletes of keys that node 2 still has.
"""

import pathlib
import random
import re
import shutil
import socket
import subprocess
import sys
import time

import redis

from harness import HOME, LAUNCHER, Cluster, Session, check_condition, counts, retry_call, run_in_parallel

SESSION_COUNT = 30
OLD_SESSION_COUNT = 3
KEYS_PER_SESSION = 24
TOPOLOGY = (HOME / "workloads/three-regions.yaml").read_text()

values = {}


def list_keys(index):
    return [f"carts/s{index}-{number}" for number in range(KEYS_PER_SESSION)]


def change_keys(session, index, phase):
    """Deletes or changes random keys, with plain writes and transactions. The repetition of each has the same result."""
    generator = random.Random(f"{index}-{phase}")
    for key in list_keys(index):
        value = str(phase)
        command = generator.choice([None, None, ("SET", key, value), ("GETSET", key, value), ("DEL", key), ("GETDEL", key)])
        if command:
            session.retry_command(*command)
            values[key] = value if len(command) == 3 else None


def check_old_session(session, index, rule, expected_error):
    for key in list_keys(index):
        for command in (("GET", key), ("MGET", key), ("EXISTS", key), ("INCR", key), ("SETNX", key, 9), ("GETEX", key, "PERSIST"),
                        ("HGETALL", key), ("SCAN", 0, "MATCH", "carts/*")):
            try:
                reply = Session(session.cluster, index, session.token).run_command(*command)
                check_condition(False, rule, f"{command} returned {str(reply)[:80]}; the session had seen {values.get(key)}")
            except redis.RedisError as error:
                check_condition(expected_error in str(error), rule, f"{command} failed with {error}")
        if not expected_error:
            return


def start_salvage(cluster, volume):
    """Returns the process and its address."""
    node_directory = pathlib.Path(cluster.nodes[0]["data_directory"]).parent
    config = node_directory / "salvage.yaml"
    config.write_text(re.sub(r"(?m)^data_directory:.*", f"data_directory: {volume}", (node_directory / "node.yaml").read_text()))
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    with open(cluster.directory / "salvage.log", "w") as log:
        return subprocess.Popen([*LAUNCHER, "node", f"--config={config}", f"--salvage={port}"], stdout=log, stderr=log), f"127.0.0.1:{port}"


def accept_loss(cluster, *arguments):
    for _ in range(10):
        result = cluster.run_command(*arguments, check=False)
        print(result.stdout, result.stderr[-500:])
        if result.returncode == 0:
            return
        time.sleep(3)
    raise RuntimeError(f"{arguments} keeps failing")


def main():
    with Cluster(TOPOLOGY) as cluster:
        targets = [f"site:{node['site']}" for node in cluster.nodes]
        sessions = [Session(cluster, index % 2) for index in range(SESSION_COUNT)]

        def run_phase(phase):
            run_in_parallel(lambda index: change_keys(sessions[index], index, phase), range(SESSION_COUNT))

        run_phase(1)
        run_phase(2)
        repository, volume = f"file://{cluster.directory}/repository", cluster.directory / "old-volume"
        (cluster.directory / "repository").mkdir()
        age, source = sys.argv[1].split("-")

        def save_source():
            if source == "backup":
                cluster.run_command("backup", "create", repository, "--keep-deletes=1s")
            else:
                cluster.run_command("cluster", "fault", "kill", targets[0])
                shutil.copytree(cluster.nodes[0]["data_directory"], volume)
                cluster.run_command("cluster", "heal", "kill", targets[0])

        if age == "old":
            save_source()
        else:
            cluster.run_command("cluster", "fault", "kill", targets[2])
        run_phase(3)
        time.sleep(int(sys.argv[2]))
        run_phase(4)
        time.sleep(3)
        surviving_values = dict(values)
        if age == "old":
            cluster.run_command("cluster", "fault", "kill", targets[2])
        else:
            save_source()
        run_phase(5)
        cluster.run_command("cluster", "fault", "wipe", *targets[:2])
        cluster.run_command("cluster", "heal", "--no-wait")
        while "Lost shards" not in cluster.run_command("status", check=False).stdout:
            time.sleep(1)
        run_in_parallel(lambda index: check_old_session(sessions[index], index, "a lost shard refuses", ""), range(SESSION_COUNT))

        if source == "backup":
            accept_loss(cluster, "backup", "restore", repository, "--lost-shards", "--accept-loss")
        else:
            process, address = start_salvage(cluster, volume)
            try:
                accept_loss(cluster, "accept-loss", "--all", f"--source={address}")
            finally:
                process.terminate()
                process.wait()

        for _ in ("after the acceptance", "after a reboot"):
            cluster.run_command("cluster", "heal")
            retry_call(lambda: Session(cluster).run_command("INCR", "carts/probe"))
            run_in_parallel(lambda index: check_old_session(sessions[index], index, "an old session is refused", "DATA_LOST"),
                            range(OLD_SESSION_COUNT))

            def check_new_session(index):
                session = Session(cluster, index)
                for key in list_keys(index):
                    rule = "a refused transaction has no effect" if index < OLD_SESSION_COUNT else "a new session has the surviving value"
                    for command in (("GET", key), ("SET", key, 9, "IFEQ", "none", "GET")):
                        value = session.retry_command(*command)
                        counts["deleted keys"] += key in surviving_values and surviving_values[key] is None
                        check_condition(value == surviving_values.get(key), rule,
                                        f"{command} returned {value}, not {surviving_values.get(key)}")

            run_in_parallel(check_new_session, range(SESSION_COUNT))
            cluster.run_command("cluster", "fault", "power_loss", *targets)


main()
