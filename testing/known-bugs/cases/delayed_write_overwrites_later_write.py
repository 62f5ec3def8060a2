"""A SET that the network delays overwrites what its client has written since it gave up.

A client sends SET key abandoned through a proxy that holds the bytes, times out after 2 s, closes its socket, and gets OK for
SET key current on a direct connection. The proxy then delivers the old command and the end of the input.
With --control the proxy delivers them at once.
"""

import socket
import time

from redis_port_support import THREE_SITES, RespConnection, print_step, run_reproduction

KEY = "orders/7"


def forward_input(proxied_socket, port):
    with proxied_socket, socket.create_connection(("127.0.0.1", port)) as upstream:
        while data := proxied_socket.recv(4096):
            upstream.sendall(data)
    time.sleep(2)


def detect_violation(cluster, arguments):
    port = cluster.nodes["site1-0"]["resp_port"]
    direct = cluster.open_connection("site1-0")
    direct.run_until_success("SET", KEY, "initial")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = RespConnection(listener.getsockname()[1])
        proxied_socket = listener.accept()[0]
    client.send_commands([("SET", KEY, "abandoned")])
    time.sleep(2)
    client.close_socket()
    if arguments.control:
        forward_input(proxied_socket, port)
    print_step(f"SET {KEY} current: {direct.run_until_success('SET', KEY, 'current')}")
    if not arguments.control:
        time.sleep(6)
        forward_input(proxied_socket, port)
    value = direct.run_until_success("GET", KEY)
    print_step(f"GET {KEY}: {value}")
    return value != "current"


run_reproduction(detect_violation, THREE_SITES)
