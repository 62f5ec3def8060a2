"""The connections to one node, and its probes."""

import contextlib
import math
import os
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

import redis

from .errors import CausalKvError, convert_error
from .pool import create_pool

LATE_REPLY_SECONDS = 0.25
"""A node whose reply takes this long is probed."""

PROBE_SECONDS = 0.5
"""The longest round trip of a usable node."""

SOCKET_TIMEOUT_SECONDS = 2.0
_MAX_PROBE_SECONDS = 5 * SOCKET_TIMEOUT_SECONDS
_MIN_MICROS_PER_SECOND = 999_000

_SEND_CHUNK_BYTES = 1 << 16
"""The socket's timeout limits a whole sendall, however steadily it proceeds."""

_BORROW_ARGUMENTS = ("SESSION",) if redis.VERSION < (5, 3) else ()
"""ConnectionPool.get_connection requires a command's name before redis-py 5.3, and warns of one since."""


@dataclass
class Probe:
    start_time: float = field(default_factory=time.monotonic)
    result: "Future[Node]" = field(default_factory=Future)


class Node:
    """Thread-safe. Its methods raise CausalKvError."""

    def __init__(self, url: str, options: dict[str, Any], command_timeout: float) -> None:
        self._url = url
        # redis-py blocks in a handshake, so the socket's timeout must leave time for another node.
        timeout = min(SOCKET_TIMEOUT_SECONDS, max(PROBE_SECONDS, command_timeout / 4))
        self._options = {"socket_timeout": timeout, "socket_connect_timeout": timeout, "max_connections": 2**31, **options}
        self.last_probe_error = "no reply"
        self._sample = (-math.inf, 0)
        self._probe: Probe | None = None
        self._process_id = 0
        self._create_process_state()

    def get_probe_age(self) -> float:
        """Returns the seconds since the last successful probe."""
        return time.monotonic() - self._sample[0]

    def start_probe(self) -> Probe:
        """Asks the node for the time, unless a probe is in progress. Only a node that can serve requests answers."""
        self._check_process()
        probe = self._probe
        if probe is None or probe.result.done() or time.monotonic() - probe.start_time > _MAX_PROBE_SECONDS:
            probe = self._probe = Probe()
            threading.Thread(target=self._run_probe, args=(probe,), name="causalkv-probe", daemon=True).start()
        return probe

    def send_command(self, arguments: Sequence[Any], check_late_reply: Callable[[], None]) -> Any:
        """Returns the reply. check_late_reply is called repeatedly while the reply is late, and may raise to abandon it."""
        self._check_process()
        with _borrow_connection(self.pool) as connection:
            try:
                _send_in_chunks(connection, arguments, check_late_reply)
                while not connection.can_read(LATE_REPLY_SECONDS):
                    check_late_reply()
                return connection.read_response()
            except (redis.ConnectionError, redis.TimeoutError) as error:
                # After a reboot of the node's host, each of the others would fail at its next use too.
                self.pool.disconnect(inuse_connections=False)
                raise CausalKvError("UNREACHABLE", str(error), True, is_indeterminate=True) from error

    def prepare_write(self, arguments: Sequence[Any], check_late_reply: Callable[[], None]) -> Sequence[Any]:
        """Returns the time for all attempts of a write, its counts, and the token of their reads. The last two may be None.

        The node takes the time after the call has begun. An earlier one would lose to acknowledged writes, and shorten a time to live.
        """
        try:
            reply: Sequence[Any] = self.send_command(["SESSION", "PREPARE", *arguments], check_late_reply)
        except CausalKvError as error:
            if not error.detail.startswith("unknown subcommand"):
                raise
            # A node of release 0.4.0 answers SESSION TIME only ten times a second, so it gets a lower bound from the last probe.
            answer_time, time_micros = self._sample
            return time_micros + int((time.monotonic() - answer_time) * _MIN_MICROS_PER_SECOND), None, None
        return reply

    def close(self) -> None:
        # redis-py cannot close a connection that another thread uses.
        self.pool.disconnect(inuse_connections=False)
        self._probe_pool.disconnect(inuse_connections=False)

    def _check_process(self) -> None:
        """A forked process inherits a probe without its thread, and the locks that other threads held in the pools."""
        if self._process_id != os.getpid():
            self._create_process_state()

    def _create_process_state(self) -> None:
        pool = create_pool(self._url, self._options)
        # The session decodes replies, because an error of the connection's decoder would lose the token in the same reply.
        self.encoder = pool.get_encoder()
        pool.connection_kwargs["decode_responses"] = False
        self.pool = pool
        # A probe must not wait for a handshake because commands occupy all connections.
        self._probe_pool = create_pool(self._url, self._options)
        self._probe = None
        self._process_id = os.getpid()

    def _run_probe(self, probe: Probe) -> None:
        try:
            with _borrow_connection(self._probe_pool) as connection:
                send_time = time.monotonic()
                connection.send_command("SESSION", "TIME")
                time_micros = int(connection.read_response())
                reply_time = time.monotonic()
            if reply_time - send_time > PROBE_SECONDS:
                raise CausalKvError("UNREACHABLE", f"the node took {reply_time - send_time:.1f} s to answer SESSION TIME", True)
            self._sample, self.last_probe_error = (reply_time, time_micros), "no reply"
            probe.result.set_result(self)
        except Exception as error:
            self.last_probe_error = str(error)
            probe.result.set_exception(error)


def _send_in_chunks(connection: Any, arguments: Sequence[Any], check_late_reply: Callable[[], None]) -> None:
    check_time = time.monotonic()
    for part in connection.pack_command(*arguments):
        view = memoryview(part).cast("B")
        for offset in range(0, len(view), _SEND_CHUNK_BYTES):
            if time.monotonic() - check_time >= LATE_REPLY_SECONDS:
                check_late_reply()
                check_time = time.monotonic()
            connection.send_packed_command([view[offset:offset + _SEND_CHUNK_BYTES]], check_health=False)


@contextlib.contextmanager
def _borrow_connection(pool: redis.ConnectionPool) -> Iterator[Any]:
    try:
        connection = pool.get_connection(*_BORROW_ARGUMENTS)
        try:
            yield connection
        except BaseException:
            connection.disconnect()
            raise
        finally:
            pool.release(connection)
    except (CausalKvError, redis.DataError):
        raise
    except redis.RedisError as error:
        raise convert_error(error) from error
