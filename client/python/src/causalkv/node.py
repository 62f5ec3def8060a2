"""The connections to one node, and its cluster time."""

import contextlib
import math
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
"""The longest round trip of a usable node, and therefore the largest error of its time."""

SOCKET_TIMEOUT_SECONDS = 2.0
_MAX_PROBE_SECONDS = 5 * SOCKET_TIMEOUT_SECONDS
_MIN_MICROS_PER_SECOND = 999_000

_BORROW_ARGUMENTS = ("SESSION",) if redis.VERSION < (5, 3) else ()
"""ConnectionPool.get_connection requires a command's name before redis-py 5.3, and warns of one since."""


@dataclass
class Probe:
    start_time: float = field(default_factory=time.monotonic)
    result: "Future[Node]" = field(default_factory=Future)


class Node:
    """Thread-safe. Its methods raise CausalKvError."""

    def __init__(self, url: str, options: dict[str, Any]) -> None:
        options = {"socket_timeout": SOCKET_TIMEOUT_SECONDS, "socket_connect_timeout": SOCKET_TIMEOUT_SECONDS, **options}
        self.pool = create_pool(url, options)
        # The session decodes replies, because an error of the connection's decoder would lose the token in the same reply.
        self.encoder = self.pool.get_encoder()
        self.pool.connection_kwargs["decode_responses"] = False
        # A probe must not wait for a handshake because commands occupy all connections.
        self._probe_pool = create_pool(url, options)
        self.last_probe_error = "no reply"
        self._probe: Probe | None = None
        self._sample = (-math.inf, 0)

    def get_sample_age(self) -> float:
        """Returns the seconds since the last successful probe."""
        return time.monotonic() - self._sample[0]

    def estimate_time_micros(self) -> int:
        """Returns a lower bound of the cluster time. A probe must have succeeded."""
        sample_time, time_micros = self._sample
        return time_micros + int((time.monotonic() - sample_time) * _MIN_MICROS_PER_SECOND)

    def start_probe(self) -> Probe:
        """Asks the node for the time, unless a probe is in progress. Only a node that can serve requests answers."""
        probe = self._probe
        # A forked process inherits a probe without its thread.
        if probe is None or probe.result.done() or time.monotonic() - probe.start_time > _MAX_PROBE_SECONDS:
            probe = self._probe = Probe()
            threading.Thread(target=self._run_probe, args=(probe,), name="causalkv-probe", daemon=True).start()
        return probe

    def send_command(self, arguments: Sequence[Any], check_late_reply: Callable[[], None]) -> Any:
        """Returns the reply. check_late_reply is called repeatedly while the reply is late, and may raise to abandon it."""
        with _borrow_connection(self.pool) as connection:
            try:
                connection.send_command(*arguments)
                while not connection.can_read(LATE_REPLY_SECONDS):
                    check_late_reply()
                return connection.read_response()
            except (redis.ConnectionError, redis.TimeoutError) as error:
                raise CausalKvError("UNREACHABLE", str(error), True, is_indeterminate=True) from error

    def close(self) -> None:
        # redis-py cannot close a connection that another thread uses.
        self.pool.disconnect(inuse_connections=False)
        self._probe_pool.disconnect(inuse_connections=False)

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
