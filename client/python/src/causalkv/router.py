"""Chooses the node for each command, and repeats a command at another node if its node fails."""

import concurrent.futures
import contextlib
import functools
import math
import random
import time
from collections.abc import Sequence
from typing import Any

import redis

from .calls import Command, list_arguments, list_prepare_arguments, may_be_transaction, may_write
from .errors import CausalKvError, convert_error
from .node import LATE_REPLY_SECONDS, PROBE_SECONDS, Node

_MAX_PROBE_AGE_SECONDS = 5.0
_LOCAL_PROBE_INTERVAL_SECONDS = 4.0
_MAX_BACKOFF_SECONDS = 0.2

_INDETERMINATE_SECONDS = 2.5
"""A command can overwrite writes from up to 2 s after its time."""


class Router:
    """Thread-safe."""

    def __init__(self, local_nodes: list[Node], fallback_nodes: list[Node], timeout: float) -> None:
        self.nodes = local_nodes + fallback_nodes
        self._local_nodes = local_nodes
        self._timeout = timeout
        self._bound_node: Node | None = None
        self._local_probe_time = -math.inf

    def create_deadline(self) -> float:
        """Returns the deadline of a command that begins now. It covers all of the command's waits, calls and repetitions."""
        return time.monotonic() + self._timeout

    def create_timeout_error(self, was_sent: bool) -> CausalKvError:
        return CausalKvError("TIMEOUT", f"no reply within timeout={self._timeout} s", True, is_indeterminate=was_sent)

    def run_commands(self, tokens: Sequence[str], commands: Sequence[Command], deadline: float) -> tuple[list[str], Any]:
        """Runs one command or one MULTI block.

        Returns the tokens that replace tokens, and the last reply or a CausalKvError. An indeterminate error is returned only
        when no later write can lose to the command.
        """
        if ".".join(tokens).upper() in ("AT", "REPEATED"):
            return list(tokens), CausalKvError("TOKEN_INVALID", "token is a keyword of SESSION RUN", False)
        if time.monotonic() >= deadline:
            return list(tokens), self.create_timeout_error(was_sent=False)
        arguments, is_write = list_arguments(tokens, commands), may_write(commands)
        backoff_seconds = 0.005
        may_have_run = False
        failed_node = None
        failed_attempt_tokens: list[str] = []
        call_time, counts, attempt_time = None, None, 0.0
        while True:
            node, is_write_sent = None, False
            try:
                node = self._get_node(deadline)
                check_late_reply = functools.partial(self._check_late_reply, node, deadline)
                if is_write and not may_have_run:
                    call_time, counts, read_token = node.prepare_write(list_prepare_arguments(tokens, commands), check_late_reply)
                    # The write and the session depend on what was counted, at whichever node the write succeeds.
                    arguments = list_arguments(tokens if read_token is None else [read_token.decode()], commands)
                    attempt_time = time.monotonic()
                    if may_be_transaction(commands):
                        # No other node would repeat it, and a stopping node still answers it.
                        check_late_reply = functools.partial(check_late_reply, min_abandon_time=attempt_time + _INDETERMINATE_SECONDS)
                options = ["AT", call_time, *(["REPEATED"] if may_have_run else [])] if is_write else []
                is_write_sent = is_write
                token, replies = node.send_command(["SESSION", "RUN", *options, *arguments], check_late_reply)
                if not isinstance(replies[-1], redis.RedisError):
                    return [token.decode()], replies[-1] if counts is None else counts
                failure = convert_error(replies[-1])
                if failure.code == "COUNT_UNKNOWN" and counts is not None:
                    return [token.decode()], counts
                failed_attempt_tokens.append(token.decode())
            except CausalKvError as error:
                failure = error
            may_have_run |= is_write_sent and failure.is_indeterminate
            if not failure.is_retryable or time.monotonic() + backoff_seconds >= deadline:
                break
            if node is not None and self._is_still_bound(node, deadline):
                needs_new_time = failure.code == "VERSION_EXPIRED" and not may_have_run
                # One repetition at a healthy node covers a broken connection.
                if not needs_new_time and (failure.code != "UNREACHABLE" or node is failed_node):
                    break
                failed_node = failed_node if needs_new_time else node
            time.sleep(random.uniform(0.5, 1) * backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
        if may_have_run:
            time.sleep(max(0.0, attempt_time + _INDETERMINATE_SECONDS - time.monotonic()))
        return failed_attempt_tokens or list(tokens), CausalKvError(failure.code, failure.detail, failure.is_retryable, may_have_run)

    def _get_node(self, deadline: float) -> Node:
        node = self._bound_node
        if node is None:
            node = self._bound_node = self._select_node(self._local_nodes, deadline)
        elif node.get_probe_age() >= _MAX_PROBE_AGE_SECONDS:
            node = self._select_node([node], deadline)
        if node not in self._local_nodes and time.monotonic() - self._local_probe_time >= _LOCAL_PROBE_INTERVAL_SECONDS:
            self._local_probe_time = time.monotonic()
            for local_node in self._local_nodes:
                local_node.start_probe().result.add_done_callback(self._return_to_local_node)
        return node

    def _return_to_local_node(self, result: "concurrent.futures.Future[Node]") -> None:
        if result.exception() is None and self._bound_node not in self._local_nodes:
            self._bound_node = result.result()

    def _check_late_reply(self, node: Node, deadline: float, min_abandon_time: float = -math.inf) -> None:
        if time.monotonic() >= deadline:
            raise self.create_timeout_error(was_sent=True)
        has_left_node = node.get_probe_age() > LATE_REPLY_SECONDS and not self._is_still_bound(node, deadline)
        if has_left_node and time.monotonic() >= min_abandon_time:
            raise CausalKvError("UNREACHABLE", "the node has stopped answering", True, is_indeterminate=True)

    def _is_still_bound(self, node: Node, deadline: float) -> bool:
        """Returns False if node fails a probe and another node passes one."""
        try:
            return self._select_node([node], deadline) is node
        except CausalKvError:
            return True

    def _select_node(self, preferred_nodes: list[Node], deadline: float) -> Node:
        """Returns the first of preferred_nodes to answer within PROBE_SECONDS, or else binds to the first of all nodes to answer."""
        start_time = max(node.start_probe().start_time for node in preferred_nodes)
        try:
            return _await_first_answer(preferred_nodes, min(deadline, start_time + PROBE_SECONDS))
        except CausalKvError:
            node = self._bound_node = _await_first_answer(self.nodes, deadline)
            return node


def _await_first_answer(nodes: list[Node], deadline: float) -> Node:
    permanent_errors = []
    with contextlib.suppress(concurrent.futures.TimeoutError):
        for result in concurrent.futures.as_completed([node.start_probe().result for node in nodes], deadline - time.monotonic()):
            try:
                return result.result()
            except CausalKvError as error:
                permanent_errors += [] if error.is_retryable else [error]
    if len(permanent_errors) == len(nodes):
        raise permanent_errors[0]
    raise CausalKvError("UNREACHABLE", "no node is available: " + "; ".join(node.last_probe_error for node in nodes), True)
