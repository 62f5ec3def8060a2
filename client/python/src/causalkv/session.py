"""Sessions, with the command methods of redis-py."""

import threading
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import redis
import redis.commands.core
from redis.client import EMPTY_RESPONSE

from .calls import Command
from .errors import CausalKvError, convert_error
from .router import Router

_MAX_TOKEN_COUNT = 256
_MAX_COMPACTION_ROUND_COUNT = 8
_INVALID_TOKEN_CODES = {"TOKEN_INVALID", "TOKEN_FROM_FUTURE", "FOREIGN_CLUSTER", "UNSUPPORTED_VERSION"}

if TYPE_CHECKING:
    class _Commands(redis.commands.core.DataAccessCommands[Any]):
        pass
else:
    _Commands = redis.commands.core.DataAccessCommands


class Session(_Commands):
    """The causal past of one user. Thread-safe: a command is ordered after those that returned before it began."""

    def __init__(
        self, router: Router, template: "redis.Redis[Any]", encoder: redis.connection.Encoder, token: str, discards_invalid_tokens: bool
    ) -> None:
        self._router = router
        self._template = template
        self._encoder = encoder
        self._discards_invalid_tokens = discards_invalid_tokens
        self._lock = threading.Lock()
        self._tokens: list[str] = []
        self._running_count = 0
        self.import_token(token)

    def export_token(self) -> str:
        """Returns URL-safe text that continues the session in any process and at any site. Export it after a failure too."""
        return ".".join(self._tokens)

    def import_token(self, token: str) -> None:
        """Adds the causal past of token. The next command verifies it."""
        self._replace_tokens([], [part for part in token.split(".") if part])

    def discard_token(self) -> None:
        """Starts a new session, as the error DATA_LOST requires after an operator has accepted the loss."""
        self._replace_tokens(self._tokens, [])

    def begin_transaction(self) -> "Transaction":
        """Returns a buffer for commands on one key, which commit() runs atomically."""
        return Transaction(self)

    def execute_command(self, *arguments: Any, **options: Any) -> Any:
        """Runs one command. Raises CausalKvError if it fails."""
        if arguments[0] in ("WATCH", "watch"):
            raise redis.DataError("WATCH is not supported, because sessions share connections")
        if EMPTY_RESPONSE in options:
            return options[EMPTY_RESPONSE]
        return self._convert_reply(arguments, options, self._run_commands([arguments]))

    def _convert_reply(self, command: Command, options: dict[str, Any], reply: Any) -> Any:
        if isinstance(reply, redis.RedisError):
            return convert_error(reply)
        callback: Any = self._template.response_callbacks.get(command[0])
        options.pop("keys", None)
        reply = self._decode_reply(reply)
        return reply if callback is None else callback(reply, **options)

    def _decode_reply(self, reply: Any) -> Any:
        if isinstance(reply, dict):
            return {self._decode_reply(key): self._decode_reply(value) for key, value in reply.items()}
        if isinstance(reply, (list, set)):
            return type(reply)(map(self._decode_reply, reply))
        return self._encoder.decode(reply)

    def _compact_token(self) -> None:
        """Merges the tokens into a short one, which can take 3 s. A node of release 0.4.0 refuses the command, and only merges them."""
        # Commands that end during one round add tokens.
        for _ in range(_MAX_COMPACTION_ROUND_COUNT):
            tokens = self._tokens[:_MAX_TOKEN_COUNT]
            new_tokens = self._router.run_commands(tokens, [["SESSION", "COMPACT"]])[0]
            self._replace_tokens(tokens, new_tokens)
            if len(self._tokens) <= 1 or new_tokens == tokens:
                return

    def _run_commands(self, commands: Sequence[Command]) -> Any:
        with self._lock:
            self._running_count += 1
        try:
            while len(tokens := self._tokens) > _MAX_TOKEN_COUNT:
                self._send_commands(tokens[:_MAX_TOKEN_COUNT], [["PING"]])
            reply = self._send_commands(tokens, commands)
        finally:
            with self._lock:
                self._running_count -= 1
        self._merge_parallel_tokens()
        return reply

    def _send_commands(self, tokens: list[str], commands: Sequence[Command]) -> Any:
        new_tokens, reply = self._router.run_commands(tokens, commands)
        self._replace_tokens(tokens, new_tokens)
        if not isinstance(reply, CausalKvError):
            return reply
        if not (self._discards_invalid_tokens and tokens and reply.code in _INVALID_TOKEN_CODES and not reply.is_indeterminate):
            raise reply
        valid_tokens = [token for token in tokens if self._verify_token(token)]
        if valid_tokens == tokens:
            raise reply
        self._replace_tokens(tokens, valid_tokens)
        return self._send_commands(valid_tokens, commands)

    def _verify_token(self, token: str) -> bool:
        _, reply = self._router.run_commands([token], [["PING"]])
        if isinstance(reply, CausalKvError) and reply.code not in _INVALID_TOKEN_CODES:
            raise reply
        return not isinstance(reply, CausalKvError)

    def _merge_parallel_tokens(self) -> None:
        """The last of overlapping commands merges their tokens, to keep the exported one short. A failure keeps them all."""
        while self._running_count == 0 and len(tokens := self._tokens[:_MAX_TOKEN_COUNT]) > 1:
            new_tokens, reply = self._router.run_commands(tokens, [["PING"]])
            if isinstance(reply, CausalKvError):
                return
            self._replace_tokens(tokens, new_tokens)

    def _replace_tokens(self, old_tokens: list[str], new_tokens: list[str]) -> None:
        with self._lock:
            self._tokens = list(dict.fromkeys([token for token in self._tokens if token not in old_tokens] + new_tokens))


class Transaction(_Commands):
    """The commands of one MULTI block. Its command methods return nothing useful; commit() returns their replies."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._calls: list[tuple[Command, dict[str, Any]]] = []

    def execute_command(self, *arguments: Any, **options: Any) -> Any:
        self._calls.append((arguments, options))
        return self

    def commit(self) -> list[Any]:
        """Runs the commands atomically. As in Redis, one of them can fail alone, and its reply is then a CausalKvError."""
        calls, self._calls = self._calls, []
        commands = [command for command, options in calls if EMPTY_RESPONSE not in options]
        replies = iter(self._session._run_commands([["MULTI"], *commands, ["EXEC"]]))
        return [
            options[EMPTY_RESPONSE] if EMPTY_RESPONSE in options else self._session._convert_reply(command, options, next(replies))
            for command, options in calls
        ]
