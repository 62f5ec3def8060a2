"""The tokens of a session, and their merges."""

import contextlib
import threading
import time
from collections.abc import Sequence
from typing import Any

from .calls import Command
from .errors import CausalKvError
from .router import Router

_MAX_MERGE_TOKEN_COUNT = 256
"""The limit of SESSION RUN."""

_MAX_COMMAND_TOKEN_COUNT = 8
"""A command waits for a merge rather than make its node decode more tokens."""

_MAX_COMPACTION_ROUND_COUNT = 8
_INVALID_TOKEN_CODES = {"TOKEN_INVALID", "TOKEN_FROM_FUTURE", "FOREIGN_CLUSTER", "UNSUPPORTED_VERSION"}


class CausalPast:
    """The tokens of a session until it discards them. A command keeps the instance that it began with, so it cannot undo a discard.

    Thread-safe. The list in tokens is replaced, never modified.
    """

    def __init__(self, router: Router, discards_invalid_tokens: bool) -> None:
        self.tokens: list[str] = []
        self._router = router
        self._discards_invalid_tokens = discards_invalid_tokens
        self._condition = threading.Condition()
        self._running_count = 0
        self._is_merging = False
        self._started_merge_count = 0
        # The number and the result of the last successful merge.
        self._merged_number = 0
        self._merged_tokens: list[str] = []

    def replace_tokens(self, old_tokens: list[str], new_tokens: list[str]) -> None:
        replaced = set(old_tokens)
        with self._condition:
            self.tokens = list(dict.fromkeys([token for token in self.tokens if token not in replaced] + new_tokens))

    def run_commands(self, commands: Sequence[Command]) -> Any:
        deadline = self._router.create_deadline()
        with self._condition:
            self._running_count += 1
        try:
            if len(tokens := self.tokens) > _MAX_COMMAND_TOKEN_COUNT:
                tokens = self._await_merge(deadline)
            _, reply = self._send_commands(tokens, commands, deadline)
        finally:
            with self._condition:
                self._running_count -= 1
        # The last of overlapping commands merges their tokens, to keep the exported one short. A failure keeps them all.
        if self._running_count == 0 and len(self.tokens) > 1:
            with contextlib.suppress(CausalKvError):
                self._await_merge(deadline)
        return reply

    def compact_tokens(self) -> None:
        """Merges the tokens into a short one, which can take 3 s. A node of release 0.4.0 refuses the command, and only merges them."""
        deadline = self._router.create_deadline()
        # Commands that end during one round add tokens.
        for _ in range(_MAX_COMPACTION_ROUND_COUNT):
            tokens = self.tokens[:_MAX_MERGE_TOKEN_COUNT]
            new_tokens = self._router.run_commands(tokens, [["SESSION", "COMPACT"]], deadline)[0]
            self.replace_tokens(tokens, new_tokens)
            if len(self.tokens) <= 1 or new_tokens == tokens:
                return

    def _await_merge(self, deadline: float) -> list[str]:
        """Returns a token that covers the present ones. One merge runs at a time, and all threads that arrive meanwhile share the next."""
        with self._condition:
            number = self._started_merge_count + 1
            if not self._condition.wait_for(lambda: self._merged_number >= number or not self._is_merging, deadline - time.monotonic()):
                raise self._router.create_timeout_error(was_sent=False)
            if self._merged_number >= number:
                return self._merged_tokens
            self._is_merging = True
            number = self._started_merge_count = self._started_merge_count + 1
            tokens = self.tokens
        try:
            while len(tokens) > 1:
                tokens = self._send_commands(tokens[:_MAX_MERGE_TOKEN_COUNT], [["PING"]], deadline)[0] + tokens[_MAX_MERGE_TOKEN_COUNT:]
            with self._condition:
                self._merged_number, self._merged_tokens = number, tokens
            return tokens
        finally:
            with self._condition:
                self._is_merging = False
                self._condition.notify_all()

    def _send_commands(self, tokens: list[str], commands: Sequence[Command], deadline: float) -> tuple[list[str], Any]:
        """Returns the new tokens and the reply. Raises the reply if it is an error."""
        new_tokens, reply = self._router.run_commands(tokens, commands, deadline)
        self.replace_tokens(tokens, new_tokens)
        if not isinstance(reply, CausalKvError):
            return new_tokens, reply
        if not (self._discards_invalid_tokens and tokens and reply.code in _INVALID_TOKEN_CODES and not reply.is_indeterminate):
            raise reply
        valid_tokens = [token for token in tokens if self._verify_token(token, deadline)]
        if valid_tokens == tokens:
            raise reply
        self.replace_tokens(tokens, valid_tokens)
        return self._send_commands(valid_tokens, commands, deadline)

    def _verify_token(self, token: str, deadline: float) -> bool:
        _, reply = self._router.run_commands([token], [["PING"]], deadline)
        if isinstance(reply, CausalKvError) and reply.code not in _INVALID_TOKEN_CODES:
            raise reply
        return not isinstance(reply, CausalKvError)
