"""Needs two results of 'causalkv security init' under CAUSALKV_SECRETS, named node and other. Their certificates name 127.0.0.1."""

import contextlib
import os
import socket
import ssl
import threading
import unittest
import unittest.mock

from causalkv import CausalKvError, Client

SECRETS = os.environ["CAUSALKV_SECRETS"]


class TlsTest(unittest.TestCase):
    def capture_requests(self, host, issuer):
        """Returns what a server at host, with a certificate of issuer, receives from a client that trusts the authority 'node'."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(f"{SECRETS}/{issuer}/node/node.pem", f"{SECRETS}/{issuer}/node/node-key.pem")
        listener = self.enterContext(socket.create_server((host, 0)))
        requests = []

        def record_request():
            with contextlib.suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as stream:
                requests.append(stream.recv(4096))

        thread = threading.Thread(target=record_request, daemon=True)
        thread.start()
        url = f"rediss://shop:secret@{host}:{listener.getsockname()[1]}"
        with unittest.mock.patch.dict(os.environ, SSL_CERT_FILE=f"{SECRETS}/other/node/ca.pem"):
            with Client([url], timeout=0.1, ssl_ca_certs=f"{SECRETS}/node/node/ca.pem", socket_timeout=60) as client:
                self.assertRaises(CausalKvError, client.open_session().get, "key")
                thread.join()
        return b"".join(requests)

    def test_sends_password_to_host_of_certificate(self):
        self.assertIn(b"secret", self.capture_requests("127.0.0.1", "node"))

    def test_sends_nothing_to_other_host(self):
        self.assertEqual(self.capture_requests("127.0.0.2", "node"), b"")

    def test_sends_nothing_under_authority_of_system(self):
        self.assertEqual(self.capture_requests("127.0.0.1", "other"), b"")

    def test_refuses_password_without_tls(self):
        for url, options in [
            ("redis://shop:secret@127.0.0.1", {}),
            ("redis://127.0.0.1?password=secret", {}),
            ("redis://127.0.0.1", {"username": "shop", "password": "secret"}),
        ]:
            with self.subTest(url), self.assertRaisesRegex(ValueError, "cleartext"):
                Client(["rediss://127.0.0.1"], [url], **options)

    def test_refuses_options_that_disable_checks(self):
        for query, options in [("", {"ssl_check_hostname": False}), ("", {"ssl_cert_reqs": None}), ("?ssl_cert_reqs=none", {})]:
            with self.subTest(query=query, options=options), self.assertRaisesRegex(ValueError, "always checked"):
                Client([f"rediss://127.0.0.1{query}"], **options)
