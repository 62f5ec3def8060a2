"""A Redis client that sends its commands, close_notify and FIN directly after its TLS 1.3 handshake sometimes gets no reply.

--control leaves out the FIN.
"""

import concurrent.futures
import contextlib
import socket
import ssl

from guard_support import HOST, encode_command, open_cluster, run_reproduction

EXPECTED_REPLIES = b"+OK\r\n$-1\r\n"


def run_half_closed_client(cluster, sends_fin):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    with socket.create_connection((HOST, cluster.nodes[0]["resp_port"]), 15) as plain:
        tls = cluster.create_tls_context().wrap_bio(incoming, outgoing, server_hostname=HOST)
        while True:
            try:
                tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                plain.sendall(outgoing.read())
                if not incoming.write(plain.recv(65536)):
                    raise ConnectionError("the node closed the connection during the handshake")
        tls.write(encode_command(("AUTH", "admin", cluster.read_password("admin"))) + encode_command(("GET", "absent")))
        with contextlib.suppress(ssl.SSLWantReadError):
            tls.unwrap()
        plain.sendall(outgoing.read())
        if sends_fin:
            plain.shutdown(socket.SHUT_WR)
        while data := plain.recv(65536):
            incoming.write(data)
    replies = b""
    with contextlib.suppress(ssl.SSLError):
        while data := tls.read(65536):
            replies += data
    return replies


def detect_violation(arguments):
    with open_cluster(arguments.base_port, "--secure", heap="384m") as cluster:
        cluster.open_redis(0).run_until_accepted("SET", "first", "1")
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            results = list(pool.map(lambda _: run_half_closed_client(cluster, not arguments.control), range(arguments.connection_count)))
        failure_count = sum(replies != EXPECTED_REPLIES for replies in results)
        print(f"{failure_count} of {len(results)} connections lack their replies;"
              f" the log has {cluster.read_log(0).count('resp_connection_failed')} resp_connection_failed events")
        return failure_count > 0


run_reproduction(detect_violation, connection_count=3000)
