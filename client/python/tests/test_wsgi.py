"""Needs a cluster whose Redis ports are in CAUSALKV_PORTS, and the table in the file CAUSALKV_RESPONSE_ENDINGS."""

import contextlib
import http.client
import io
import os
import sys
import threading
import unittest
import uuid
from pathlib import Path
from wsgiref.simple_server import WSGIRequestHandler, make_server

from causalkv import Client, SessionMiddleware

URL = f"redis://127.0.0.1:{os.environ['CAUSALKV_PORTS'].split()[0]}"
ROWS = [line.split() for line in Path(os.environ["CAUSALKV_RESPONSE_ENDINGS"]).read_text().splitlines() if not line.startswith("#")]
HEADERS = [("Content-Type", "text/plain"), ("Set-Cookie", "theme=dark")]


class QuietHandler(WSGIRequestHandler):
    def log_message(self, *_):
        pass

    def get_stderr(self):
        return self.server.error_log


class WsgiTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(Client([URL], timeout=20))
        self.session = None

    def write_key(self):
        self.session.set(f"tests/{uuid.uuid4()}", 1)

    def generate_body(self, error=None):
        yield b""
        self.write_key()
        if error:
            raise error
        yield from [b"x" * 100_000] * 30

    def handle_request(self, environ, start_response):
        ending, self.session = environ["PATH_INFO"][1:], environ["causalkv.session"]
        if ending == "unused":
            raise LookupError("the handler has not used the session")
        if ending == "merge":
            self.session.execute_command("PING")
            start_response("200 OK", HEADERS)
            return []
        self.write_key()
        status = {"empty": "204 No Content", "redirect": "302 Found", "error_status": "409 Conflict"}.get(ending, "200 OK")
        if ending == "exception":
            raise LookupError("the handler has failed")
        if ending == "shared_headers":
            start_response(status, tuple(HEADERS))
            return [b"saved"]
        write_data = start_response(status, HEADERS)
        match ending:
            case "empty" | "redirect":
                return iter(())
            case "body" | "set_cookie" | "error_status" | "oversized_cookie":
                return [b"saved"]
            case "write_after_status":
                self.write_key()
                return [b"saved"]
            case "write_in_stream":
                return self.generate_body()
            case "flush":
                write_data(b"saved")
                return []
            case "reset":
                try:
                    raise LookupError("the handler starts again")
                except LookupError:
                    start_response(status, HEADERS, sys.exc_info())
                self.write_key()
                return [b"saved"]
            case "exception_in_stream":
                return self.generate_body(LookupError("the body has failed"))
            case "interrupt":
                return self.generate_body(SystemExit())
            case "many_writes":
                self.session.mset({f"tests/{uuid.uuid4()}": 1 for _ in range(50)})
                return [b"x" * 3_000_000]
            case "file":
                return environ["wsgi.file_wrapper"](io.BytesIO(b"saved"))
        start_response("501 Not Implemented", HEADERS, (None, None, None))
        return []

    def send_request(self, ending, cookies=""):
        """Returns the status, the body, the session's cookies as text before the first semicolon, and the server's log."""
        attributes = "Path=/" + "x" * (4096 if ending == "oversized_cookie" else 0)
        middleware = SessionMiddleware(self.handle_request, self.client, cookie_attributes=attributes)
        with make_server("127.0.0.1", 0, middleware, handler_class=QuietHandler) as server:
            server.error_log = io.StringIO()
            thread = threading.Thread(target=server.handle_request)
            thread.start()
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", server.server_port)) as connection:
                connection.request("GET", f"/{ending}", headers={"Cookie": cookies})
                response = connection.getresponse()
                body = response.read()
            thread.join()
        headers = response.headers.get_all("Set-Cookie", [])
        return response.status, body, [header.split(";")[0] for header in headers if header.startswith("ckv.")], server.error_log.getvalue()

    def test_cookie_has_last_token_after_each_ending(self):
        for ending, expected_status in [(row[0], int(row[1])) for row in ROWS if "python" in row[2]]:
            with self.subTest(ending):
                status, body, cookies, log = self.send_request(ending)

                self.assertEqual(status, expected_status)
                self.assertEqual("Traceback" in log, status >= 500)
                self.assertEqual(len(body) == 3_000_000, ending in ("write_in_stream", "many_writes"))
                if ending == "oversized_cookie":
                    self.assertEqual((cookies, body), ([], b"503 Service Unavailable"))
                else:
                    self.assertEqual([cookie.split("=")[1] for cookie in cookies], [self.session.export_token()])

    def test_cookie_is_short_after_many_writes(self):
        # On a slow machine, the wait for replication can end first.
        self.assertTrue(any(len(self.send_request("many_writes")[2][0]) < 300 for _ in range(20)))

    def test_exception_reaches_server_if_session_is_unchanged(self):
        status, body, cookies, _ = self.send_request("unused", "ckv.1=token")

        self.assertEqual((status, cookies), (500, []))
        self.assertIn(b"A server error occurred", body)

    def test_response_that_expires_a_cookie_sets_the_one_that_covers_it(self):
        [cookie] = self.send_request("body")[2]

        self.assertEqual(self.send_request("merge", cookie)[2], [])
        self.assertEqual(self.send_request("merge", f"{cookie}; ckv.other=corrupt")[2], [cookie, "ckv.other="])
