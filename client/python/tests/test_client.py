"""Needs a cluster whose Redis ports are in CAUSALKV_PORTS. testing/libraries/run starts one."""

import contextlib
import os
import socket
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor

from causalkv import CausalKvError, Client

PORTS = [int(port) for port in os.environ["CAUSALKV_PORTS"].split()]
URLS = [f"redis://127.0.0.1:{port}" for port in PORTS]


class Proxy:
    """Forwards to the first node. It falls silent at the first command that contains b"hold", which it keeps."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"redis://127.0.0.1:{self.listener.getsockname()[1]}"
        self.held_command = None
        self.is_silent = False
        self.on_hold = lambda: None
        self.call_count = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, node = self.listener.accept()[0], socket.create_connection(("127.0.0.1", PORTS[0]))
                for sockets in ((client, node), (node, client)):
                    threading.Thread(target=self.forward_data, args=sockets, daemon=True).start()

    def forward_data(self, source, destination):
        with contextlib.suppress(OSError), source:
            while data := source.recv(65536):
                self.call_count += b"RUN" in data
                if b"hold" in data and self.held_command is None:
                    self.held_command = data
                    self.on_hold()
                    self.is_silent = True
                elif not self.is_silent:
                    destination.sendall(data)

    def deliver_held_command(self):
        with socket.create_connection(("127.0.0.1", PORTS[0])) as node:
            node.sendall(self.held_command)
            assert node.recv(65536).startswith(b"*2")


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.proxy = Proxy()
        self.addCleanup(self.proxy.listener.close)
        self.client = self.enterContext(Client([self.proxy.url], URLS[1:], timeout=20, decode_responses=True))
        self.direct = self.enterContext(Client(URLS[:1], timeout=20, decode_responses=True)).open_session()
        self.session = self.client.open_session()
        self.key = f"tests/{uuid.uuid4()}"
        self.wait_for_proxy()

    def wait_for_proxy(self):
        """Returns once the client sends its commands through the proxy."""
        deadline, call_count = time.monotonic() + 60, self.proxy.call_count
        while self.proxy.call_count == call_count:
            self.assertLess(time.monotonic(), deadline)
            self.session.get(self.key)
            time.sleep(0.01)

    def read_latest(self):
        """GETEX is a transaction, so it sees every acknowledged write."""
        return self.direct.execute_command("GETEX", self.key, "PERSIST")

    def test_converts_arguments_and_replies(self):
        self.assertEqual(self.session.hset(self.key, mapping={"größe": "L", "count": 1}), 2)
        self.assertEqual(self.session.hincrby(self.key, "count", 2), 3)
        self.assertIs(self.session.expire(self.key, 100), True)
        transaction = self.session.begin_transaction()
        transaction.hdel(self.key, "größe")
        transaction.hgetall(self.key)
        self.assertEqual(transaction.commit(), [1, {"count": "3"}])
        with self.assertRaises(CausalKvError) as raised:
            self.session.get("tests@unknown/1")
        self.assertEqual((raised.exception.code, raised.exception.is_retryable), ("UNKNOWN_HOME", False))

    def test_keeps_token_of_write_whose_reply_cannot_be_decoded(self):
        self.session.set(self.key, b"\xff")
        token = self.session.export_token()

        self.assertRaises(UnicodeDecodeError, self.session.getset, self.key, "text")

        self.assertNotEqual(self.session.export_token(), token)
        self.assertEqual(self.session.get(self.key), "text")

    def test_delayed_write_loses_to_later_write(self):
        self.session.set(self.key, "hold")
        self.assertEqual(self.session.get(self.key), "hold")
        self.session.set(self.key, "later")

        self.proxy.deliver_held_command()

        self.assertEqual(self.read_latest(), "later")
        self.proxy.is_silent = False
        self.wait_for_proxy()

    def test_repeated_write_loses_to_write_between_its_attempts(self):
        self.proxy.on_hold = lambda: (self.proxy.deliver_held_command(), self.direct.set(self.key, "later"))

        self.session.set(self.key, "hold")

        deadline = time.monotonic() + 60
        while not self.proxy.is_silent:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)
        self.assertEqual(self.read_latest(), "later")

    def test_unanswered_transaction_is_indeterminate_and_loses_to_later_write(self):
        with self.assertRaises(CausalKvError) as raised:
            self.session.getset(self.key, "hold")
        self.assertTrue(raised.exception.is_indeterminate)
        self.assertIsNone(self.read_latest())
        self.direct.set(self.key, "later")

        self.proxy.deliver_held_command()

        self.assertEqual(self.read_latest(), "later")

    def test_parallel_commands_end_with_one_token(self):
        keys = [f"{self.key}-{index}" for index in range(20)]
        with ThreadPoolExecutor(len(keys)) as executor:
            list(executor.map(lambda key: self.direct.set(key, 1), keys))

        self.assertNotIn(".", self.direct.export_token())
        with Client(URLS[2:]) as other_site:
            self.assertEqual(other_site.open_session(self.direct.export_token()).mget(keys), [b"1"] * len(keys))

    def test_refuses_invalid_token_unless_told_to_discard_it(self):
        self.session.set(self.key, "1")
        token = f"corrupt.{self.session.export_token()}"

        with self.assertRaisesRegex(CausalKvError, "TOKEN_INVALID"):
            self.client.open_session(token).get(self.key)
        self.assertEqual(self.client.open_session(token, discard_invalid_tokens=True).get(self.key), "1")

    def test_write_without_a_node_is_rejected(self):
        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            with Client([f"redis://127.0.0.1:{unused.getsockname()[1]}"], timeout=0.3) as client:
                with self.assertRaisesRegex(CausalKvError, r"UNREACHABLE \(retryable\) no node is available"):
                    client.open_session().set(self.key, "1")
