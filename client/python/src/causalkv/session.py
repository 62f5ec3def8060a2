"""Sessions, with the command methods of redis-py."""

from typing import TYPE_CHECKING, Any

import redis
import redis.commands.core
from redis.client import EMPTY_RESPONSE

from .calls import Command
from .causal_past import CausalPast
from .errors import convert_error
from .router import Router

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
        self._past = CausalPast(router, discards_invalid_tokens)
        self.import_token(token)

    def export_token(self) -> str:
        """Returns URL-safe text that continues the session in any process and at any site. Export it after a failure too."""
        return ".".join(self._past.tokens)

    def import_token(self, token: str) -> None:
        """Adds the causal past of token. The next command verifies it."""
        self._past.replace_tokens([], [part for part in token.split(".") if part])

    def discard_token(self) -> None:
        """Starts a new session, as the error DATA_LOST requires after an accepted loss. Running commands stay in the old one."""
        self._past = CausalPast(self._router, self._discards_invalid_tokens)

    def begin_transaction(self) -> "Transaction":
        """Returns a buffer for commands on one key, which commit() runs atomically."""
        return Transaction(self)

    def execute_command(self, *arguments: Any, **options: Any) -> Any:
        """Runs one command. Raises CausalKvError if it fails."""
        if arguments[0] in ("WATCH", "watch"):
            raise redis.DataError("WATCH is not supported, because sessions share connections")
        if EMPTY_RESPONSE in options:
            return options[EMPTY_RESPONSE]
        return self._convert_reply(arguments, options, self._past.run_commands([arguments]))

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
        replies = iter(self._session._past.run_commands([["MULTI"], *commands, ["EXEC"]]))
        return [
            options[EMPTY_RESPONSE] if EMPTY_RESPONSE in options else self._session._convert_reply(command, options, next(replies))
            for command, options in calls
        ]
