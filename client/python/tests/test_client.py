"""Needs a cluster whose Redis ports are in CAUSALKV_PORTS. testing/libraries/run starts one."""

import contextlib
import itertools
import multiprocessing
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
    """Forwards to the first node. It falls silent at the first SESSION RUN that contains b"hold", which it keeps."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.url = f"redis://127.0.0.1:{self.listener.getsockname()[1]}"
        self.held_command = None
        self.is_silent = False
        self.on_hold = lambda: None
        self.call_count = 0
        self.convert_request = self.convert_reply = lambda data: data
        self.client_sockets = []
        self.stale_sockets = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, node = self.listener.accept()[0], socket.create_connection(("127.0.0.1", PORTS[0]))
                self.client_sockets.append(client)
                for sockets in ((client, node), (node, client)):
                    threading.Thread(target=self.forward_data, args=sockets, daemon=True).start()

    def forward_data(self, source, destination):
        with contextlib.suppress(OSError), source:
            while (data := source.recv(65536)) and source not in self.stale_sockets:
                data = self.convert_request(data) if source in self.client_sockets else self.convert_reply(data)
                self.call_count += b"RUN" in data
                if b"RUN" in data and b"hold" in data and self.held_command is None:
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

    def open_proxy_session(self):
        """Returns a session of a new client that has no fallback node."""
        return self.enterContext(Client([self.proxy.url], timeout=20, decode_responses=True)).open_session()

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

    def test_awaits_transaction_at_node_that_fails_its_probes(self):
        def delay_transaction(data):
            if b"RUN" in data and b"INCR" in data:
                self.proxy.convert_request = lambda later_data: later_data.replace(b"TIME", b"NONE")
                time.sleep(0.8)
            return data

        self.direct.incr(self.key)
        self.proxy.convert_request = delay_transaction

        self.assertEqual(self.session.incr(self.key), 2)

    def test_repeated_write_returns_count_from_before_its_first_attempt(self):
        self.direct.hset(self.key, mapping={"hold": 1, "other": 1})
        self.direct.set(f"{self.key}-hold", 1)
        self.session.import_token(self.direct.export_token())
        transaction = self.session.begin_transaction().hdel(self.key, "hold").hset(self.key, mapping={"a": 1, "b": "x" * 3000})
        for run_write, expected in [(lambda: self.session.delete(f"{self.key}-hold"), 1), (transaction.commit, [1, 2])]:
            proxy = self.proxy
            proxy.held_command, proxy.is_silent, proxy.on_hold = None, False, proxy.deliver_held_command
            self.wait_for_proxy()

            self.assertEqual(run_write(), expected)

    def fail_count_read(self):
        """Replaces the count 1 of each SESSION RUN with the reply of a node whose read for it has failed."""
        error = b"*1\r\n-COUNT_UNKNOWN (permanent, indeterminate) the write has taken effect\r\n"
        self.proxy.convert_reply = lambda data: data.replace(b"*1\r\n:1\r\n", error)

    def test_write_with_unknown_count_is_sent_once_and_stays_in_token(self):
        session, replies, requests = self.open_proxy_session(), [], []
        self.fail_count_read()
        convert_reply = self.proxy.convert_reply
        self.proxy.convert_reply = lambda data: replies.append(data) or convert_reply(data)
        # SESSION PREPARE returns no count for a read, as after a failed read.
        self.proxy.convert_request = lambda data: requests.append(data) or data.replace(b"HSET", b"MGET" if b"PREPARE" in data else b"HSET")

        with self.assertRaisesRegex(CausalKvError, r"^COUNT_UNKNOWN \(permanent, indeterminate\)"):
            session.hset(self.key, "a", "1")

        self.assertEqual(sum(b"RUN" in request for request in requests), 1)
        self.assertIn(f"\n{session.export_token()}\r\n*1\r\n:1\r\n".encode(), b"".join(replies))
        self.assertEqual(session.hget(self.key, "a"), "1")

    def test_returns_prepared_count_if_second_read_fails(self):
        self.fail_count_read()

        self.assertEqual(self.open_proxy_session().hset(self.key, "a", "1"), 1)

    def test_write_carries_token_of_its_count(self):
        self.direct.set(self.key, 1)
        requests = []
        self.proxy.convert_request = lambda data: requests.append(data) or data

        self.open_proxy_session().delete(self.key)

        self.assertNotIn(b"$0\r\n", next(request for request in requests if b"RUN" in request))

    def test_counts_longest_key(self):
        key = f"tests@site1/{uuid.uuid4().hex * 32}"
        self.session.set(key, 1)

        self.assertEqual(self.session.delete(key), 1)

    def test_write_has_no_time_from_before_its_call(self):
        self.proxy.convert_reply = lambda data: time.sleep(0.1) or data
        session = self.open_proxy_session()
        session.get(self.key)
        self.direct.set(self.key, "earlier", px=100_000)
        earlier_expiry = self.direct.execute_command("PEXPIRETIME", self.key)

        session.set(self.key, "later", px=100_000)

        self.direct.import_token(session.export_token())
        self.assertEqual(self.direct.get(self.key), "later")
        self.assertGreaterEqual(self.direct.execute_command("PEXPIRETIME", self.key), earlier_expiry)

    def test_writes_through_node_of_release_0_4_0(self):
        self.proxy.convert_request = lambda data: data.replace(b"PREPARE", b"UNKNOWN").replace(b"COMPACT", b"UNKNOWN")
        session = self.open_proxy_session()

        self.assertEqual(session.hset(self.key, "a", 1), 1)
        self.direct.set(f"{self.key}-other", 1)
        session.import_token(self.direct.export_token())
        session._past.compact_tokens()

        self.assertNotIn(".", session.export_token())
        self.assertEqual(session.get(f"{self.key}-other"), "1")

    def test_returns_to_local_node_while_replies_are_late(self):
        fallback = Proxy()
        self.addCleanup(fallback.listener.close)
        fallback.convert_request = lambda data: time.sleep(0.6 * (b"RUN" in data)) or data
        self.proxy.is_silent = True
        self.session = self.enterContext(Client([self.proxy.url], [fallback.url], timeout=20)).open_session()
        self.session.get(self.key)
        # The probes that are in progress time out.
        for _ in range(4):
            self.session.get(self.key)

        self.proxy.is_silent = False

        self.wait_for_proxy()

    def test_runs_over_100_commands_at_once(self):
        client, barrier = self.enterContext(Client([self.proxy.url], timeout=20)), threading.Barrier(120, timeout=20)
        self.proxy.convert_request = lambda data: (b"RUN" in data and barrier.wait(), data)[1]

        with ThreadPoolExecutor(barrier.parties) as executor:
            self.assertEqual(set(executor.map(lambda _: client.open_session().get(self.key), range(barrier.parties))), {None})

    def test_replaces_all_connections_after_reboot_of_host(self):
        client, barrier = self.enterContext(Client([self.proxy.url], timeout=20)), threading.Barrier(4, timeout=20)
        self.proxy.convert_request = lambda data: (b"RUN" in data and barrier.wait(), data)[1]
        with ThreadPoolExecutor(barrier.parties) as executor:
            list(executor.map(lambda _: client.open_session().get(self.key), range(barrier.parties)))
        self.proxy.convert_request = lambda data: data
        self.proxy.stale_sockets = list(self.proxy.client_sockets)

        self.assertIsNone(client.open_session().get(self.key))

        deadline = time.monotonic() + 60
        while sum(each.fileno() < 0 for each in self.proxy.stale_sockets) < barrier.parties:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def test_sends_value_for_longer_than_socket_timeout(self):
        session = self.open_proxy_session()
        session.get(self.key)
        chunk_count = itertools.count()
        # The pauses take 3 s. The kernel's buffers hold only a part of the argument.
        self.proxy.convert_request = lambda data: time.sleep(0.1 * (next(chunk_count) < 30)) or data

        with self.assertRaisesRegex(CausalKvError, r"VALUE_TOO_LARGE \(permanent\)"):
            session.set(self.key, b"x" * 15_000_000)

    def test_forked_process_does_not_wait_for_inherited_probe(self):
        client = self.enterContext(Client([self.proxy.url], timeout=8, socket_timeout=60))
        is_probing = threading.Event()
        self.proxy.convert_request = lambda data: data if is_probing.is_set() or b"TIME" not in data else is_probing.set() or b""
        client._router.nodes[0].start_probe()
        is_probing.wait()

        child = multiprocessing.get_context("fork").Process(target=client.open_session().get, args=(self.key,))
        child.start()
        child.join()

        self.assertEqual(child.exitcode, 0)

    def test_returns_empty_reply_of_redis_py(self):
        self.assertEqual(self.session.mget([]), [])
        self.assertEqual(self.session.begin_transaction().mget([]).incr(self.key).commit(), [[], 1])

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

    def test_running_command_does_not_undo_discard(self):
        session = self.open_proxy_session()
        session.set(self.key, "1")
        self.proxy.convert_request = lambda data: (session.discard_token(), data)[1] if b"RUN" in data else data

        session.get(self.key)

        self.assertEqual(session.export_token(), "")

    def test_command_carries_merge_of_many_tokens(self):
        writers = [self.client.open_session() for _ in range(12)]
        keys = [f"{self.key}-{index}" for index in range(len(writers))]
        session, requests = self.open_proxy_session(), []
        for writer, key in zip(writers, keys):
            writer.set(key, "1")
            session.import_token(writer.export_token())
        self.proxy.convert_request = lambda data: (requests.append(data), data)[1]

        self.assertEqual(session.mget(keys), ["1"] * len(keys))

        self.assertEqual({request.count(b".") for request in requests if b"MGET" in request}, {0})

    def test_leaves_silent_node_during_handshake_within_short_timeout(self):
        client = self.enterContext(Client([self.proxy.url], URLS[1:], timeout=1.9, client_name="handshake"))
        client._router._bound_node = client._router.nodes[0].start_probe().result.result()
        self.proxy.is_silent = True

        self.assertIsNone(client.open_session().get(self.key))

    def test_all_calls_of_command_share_its_timeout(self):
        client = self.enterContext(Client([self.proxy.url], timeout=2))
        session = client.open_session(".".join(f"corrupt{index}" for index in range(5)), discard_invalid_tokens=True)
        self.proxy.convert_request = lambda data: (time.sleep(0.7 * (b"RUN" in data)), data)[1]

        with self.assertRaisesRegex(CausalKvError, r"(TIMEOUT|UNREACHABLE) \(retryable\)"):
            session.get(self.key)

    def test_discards_token_that_is_a_keyword(self):
        for token in ("REPEATED", "at"):
            self.assertTrue(self.client.open_session(token, discard_invalid_tokens=True).set(self.key, "1"))
            self.assertIsNone(self.client.open_session(token, discard_invalid_tokens=True).get(f"{self.key}-absent"))

    def test_write_without_a_node_is_rejected(self):
        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            with Client([f"redis://127.0.0.1:{unused.getsockname()[1]}"], timeout=0.3) as client:
                with self.assertRaisesRegex(CausalKvError, r"UNREACHABLE \(retryable\) no node is available"):
                    client.open_session().set(self.key, "1")
