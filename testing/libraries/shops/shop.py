"""A WSGI shop. Arguments: the Redis URL of its site, and those of the other sites. It prints its port."""

import socketserver
import sys
from collections.abc import Iterable
from wsgiref.simple_server import WSGIServer, make_server
from wsgiref.types import StartResponse, WSGIEnvironment

from causalkv import CausalKvError, Client, Session, SessionMiddleware


class ThreadingServer(socketserver.ThreadingMixIn, WSGIServer):
    request_queue_size = 64


def handle_request(environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
    session: Session = environ["causalkv.session"]
    key = environ["PATH_INFO"][1:]
    try:
        if environ["REQUEST_METHOD"] == "PUT":
            session.set(key, environ["QUERY_STRING"])
            status, body = "200 OK", b""
        else:
            status, body = "200 OK", session.get(key) or b""
    except CausalKvError as error:
        status, body = "503 Service Unavailable", str(error).encode()
    start_response(status, [("Content-Type", "text/plain")])
    return [body]


server = make_server("127.0.0.1", 0, SessionMiddleware(handle_request, Client(sys.argv[1:2], sys.argv[2:])), ThreadingServer)
print(server.server_port, flush=True)
server.serve_forever()
