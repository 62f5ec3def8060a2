"""Checks that a write which is delayed or abandoned does not overwrite a later one.

A proxy delays the writes of the Python package, and of the Node package if its built directory is the argument. Those of a plain
connection wait at a paused node. A plain connection through the proxy is the control, which must overwrite.
"""

import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import redis

from harness import HOME, Cluster, Session, check_condition, counts, run_in_parallel

import causalkv

TOPOLOGY = (HOME / "workloads/three-regions.yaml").read_text()
FIRST_WRITES = [
    [["SET", "K", "100"]], [["SETEX", "K", "1000", "100"]], [["MSET", "K", "100"]], [["DEL", "K"]], [["HSET", "K", "f", "100"]],
    [["HDEL", "K", "f"]], [["MULTI"], ["SET", "K", "100"], ["HSET", "K", "f", "100"], ["EXEC"]],
    [["GETSET", "K", "100"]], [["SET", "K", "100", "XX"]], [["SET", "K", "100", "KEEPTTL"]], [["GETDEL", "K"]], [["SETNX", "K", "100"]],
    [["PEXPIRE", "K", "1"]], [["HSETNX", "K", "f", "100"]], [["EVAL", "return redis.call('SET', KEYS[1], 100)", "1", "K"]],
    [["MULTI"], ["GET", "K"], ["SET", "K", "100"], ["HSET", "K", "f", "100"], ["EXEC"]],
]
LATER_WRITES = {
    "put": [["SET", "K", "7"], ["HSET", "K", "f", "7"]],
    "delete": [["DEL", "K"]],
    "transaction": [["INCRBY", "K", "7"], ["HINCRBY", "K", "f", "7"]],
}
NODE_PROGRAM = """
const [directory, url, fallbackUrl, text] = process.argv.slice(1);
const { Client } = await import(directory + "/dist/index.js");
const tokens = await Promise.all(JSON.parse(text).map(async (commands) => {
  const client = new Client({ urls: [url], fallbackUrls: [fallbackUrl] });
  const session = client.openSession();
  let isAcknowledged = true;
  try {
    if (commands.length === 1) await session.redis.sendCommand(commands[0]);
    else await commands.slice(1, -1).reduce((multi, command) => multi.addCommand(command), session.redis.multi()).exec();
  } catch (error) {
    if (!error.code) throw error;
    isAcknowledged = false;
  }
  return isAcknowledged;
}));
console.log(JSON.stringify(tokens));
process.exit(0);
"""


class DelayingProxy:
    """From the first request that names a key, it holds all requests until released. It never passes on a client's close."""

    def __init__(self, port):
        self.server = socket.create_server(("127.0.0.1", 0), backlog=512)
        self.url = f"redis://127.0.0.1:{self.server.getsockname()[1]}"
        self.released, self.hold_time, self.sockets = threading.Event(), float("inf"), []
        threading.Thread(target=self._accept_connections, args=(port,), daemon=True).start()

    def _accept_connections(self, port):
        while True:
            client, _ = self.server.accept()
            node = socket.create_connection(("127.0.0.1", port))
            self.sockets += [client, node]
            threading.Thread(target=self._copy_bytes, args=(client, node, True), daemon=True).start()
            threading.Thread(target=self._copy_bytes, args=(node, client, False), daemon=True).start()

    def _copy_bytes(self, source, target, is_request):
        try:
            while data := source.recv(65536):
                if is_request and b"delayed/" in data:
                    counts["delayed requests"] += 1
                    self.hold_time = min(self.hold_time, time.monotonic() + 0.2)
                    self.released.wait()
                elif is_request and time.monotonic() > self.hold_time:
                    self.released.wait()
                target.sendall(data)
        except OSError:
            pass


def bind_key(commands, key):
    return [[key if argument == "K" else argument for argument in command] for command in commands]


def send_with_python(url, fallback_url, writes):
    acknowledgments = [False] * len(writes)

    def send_write(index):
        session = causalkv.Client([url], [fallback_url]).open_session()
        try:
            if len(writes[index]) == 1:
                session.execute_command(*writes[index][0])
            else:
                transaction = session.begin_transaction()
                for command in writes[index][1:-1]:
                    transaction.execute_command(*command)
                transaction.commit()
            acknowledgments[index] = True
        except causalkv.CausalKvError:
            pass

    run_in_parallel(send_write, range(len(writes)))
    return acknowledgments


def send_with_node(url, fallback_url, writes):
    command = ["node", "--input-type=module", "-e", NODE_PROGRAM, sys.argv[1], url, fallback_url, json.dumps(writes)]
    return json.loads(subprocess.check_output(command))


def open_connections(url, count, greeting):
    connections = [redis.ConnectionPool.from_url(url).get_connection("PING") for _ in range(count)]
    for connection in connections:
        connection.send_command(*greeting)
        connection.read_response()
    return connections


def send_and_close(connections, writes):
    for connection, commands in zip(connections, writes):
        connection.send_packed_command(connection.pack_commands(commands))
    time.sleep(0.1)
    for connection in connections:
        connection.disconnect()
    return [False] * len(writes)


def read_state(session, key):
    return session.retry_command("GET", key), session.retry_command("HGET", key, "f")


def run_round(cluster, mode, round_index):
    cases = [(f"delayed/{mode}-{round_index}-{index}", first, later)
             for index, (first, later) in enumerate(itertools.product(FIRST_WRITES, LATER_WRITES))]
    node, other_node = cluster.nodes[round_index % 3], cluster.nodes[(round_index + 1) % 3]
    sessions = {key: Session(cluster, (round_index + 1) % 3) for key, _, _ in cases}
    run_in_parallel(lambda key: [sessions[key].retry_command(*command) for command in (("SET", key, 1), ("HSET", key, "f", 1))], sessions)
    time.sleep(2)
    writes = [bind_key(first, key) for key, first, _ in cases]
    proxy = DelayingProxy(node["resp_port"])
    if mode in ("python", "node"):
        send_writes = send_with_python if mode == "python" else send_with_node
        acknowledgments = send_writes(proxy.url, f"redis://127.0.0.1:{other_node['resp_port']}", writes)
    else:
        url = proxy.url if mode == "control" else f"redis://127.0.0.1:{node['resp_port']}"
        connections = open_connections(url, len(writes), ["PING"] if mode == "paused-site" else ["SESSION", "RESET"])
        if mode != "control":
            os.kill(node["pid"], signal.SIGSTOP)
            time.sleep(0.05)
        acknowledgments = send_and_close(connections, writes)
    states = {}

    def write_later(case):
        key, _, later = case
        try:
            for command in bind_key(LATER_WRITES[later], key):
                sessions[key].run_command(*command)
            states[key] = read_state(sessions[key], key)
        except redis.RedisError:
            counts["cases without a later write"] += 1

    # The later session is unrelated, so it must first be able to see an acknowledged write.
    time.sleep(1.5 if any(acknowledgments) else 0)
    run_in_parallel(write_later, cases)
    os.kill(node["pid"], signal.SIGCONT)
    proxy.released.set()
    time.sleep(8)
    for (key, first, later), is_acknowledged in zip(cases, acknowledgments):
        if key not in states:
            continue
        state = read_state(sessions[key], key)
        if mode == "control":
            counts["overwrites in the control"] += state != states[key]
        else:
            outcome = "acknowledged" if is_acknowledged else "unanswered"
            check_condition(state == states[key], f"{mode}: a later {later} survives an {outcome} write",
                            f"{key}: {first} changed {states[key]} to {state}")


def main():
    with Cluster(TOPOLOGY) as cluster:
        run_round(cluster, "control", 0)
        check_condition(counts["overwrites in the control"] > 0, "the control overwrites", "no delayed write had an effect")
        for round_index in range(3):
            for mode in ["python", "paused-site", "paused-connection"] + ["node"] * (len(sys.argv) > 1):
                run_round(cluster, mode, round_index)


main()
