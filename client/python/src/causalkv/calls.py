"""The forms of SESSION RUN and SESSION PREPARE."""

from collections.abc import Sequence
from typing import Any

Command = Sequence[Any]

_READ_NAMES = frozenset(
    """GET MGET GETRANGE STRLEN HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN HRANGE EXISTS TOUCH TYPE KEYS SCAN
    TTL PTTL EXPIRETIME PEXPIRETIME FEED PING ECHO TIME INFO SESSION MULTI EXEC""".split()
)

_PLAIN_WRITE_NAMES = frozenset("SETEX PSETEX MSET DEL UNLINK HSET HMSET HDEL".split())
_TRANSACTION_OPTIONS = frozenset("NX XX IFEQ GET KEEPTTL".split())

_MAX_KEY_BYTES = 2048
"""It exceeds the 1 KiB of a key together with its longest keyspace and home."""


def may_write(commands: Sequence[Command]) -> bool:
    return any(_to_keyword(command[0]) not in _READ_NAMES for command in commands)


def may_be_transaction(commands: Sequence[Command]) -> bool:
    """Returns whether a node would probably refuse to repeat the commands. The result affects only how long their reply is awaited."""
    return any(not _is_plain(command) for command in commands)


def _is_plain(command: Command) -> bool:
    name = _to_keyword(command[0])
    if name == "SET":
        return _TRANSACTION_OPTIONS.isdisjoint(map(_to_keyword, command[3:]))
    return name in _READ_NAMES or name in _PLAIN_WRITE_NAMES


def _to_keyword(argument: Any) -> str:
    return (argument.decode("latin-1") if isinstance(argument, bytes) else str(argument)).upper()


def list_arguments(tokens: Sequence[str], commands: Sequence[Command]) -> list[Any]:
    """Returns the arguments from the token on."""
    return [".".join(tokens), *(argument for command in commands for argument in (len(command), *command))]


def list_prepare_arguments(tokens: Sequence[str], commands: Sequence[Command]) -> list[Any]:
    """As list_arguments, with empty text for each argument that is too long for a key. No count depends on a value."""
    return list_arguments(tokens, [["" if _is_long(argument) else argument for argument in command] for command in commands])


def _is_long(argument: Any) -> bool:
    return isinstance(argument, (str, bytes, bytearray, memoryview)) and len(argument) > _MAX_KEY_BYTES
