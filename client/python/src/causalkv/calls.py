"""The forms of SESSION RUN and SESSION PREPARE."""

from collections.abc import Sequence
from typing import Any

Command = Sequence[Any]

_READ_NAMES = frozenset(
    """GET MGET GETRANGE STRLEN HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN HRANGE EXISTS TOUCH TYPE KEYS SCAN
    TTL PTTL EXPIRETIME PEXPIRETIME FEED PING ECHO TIME INFO SESSION MULTI EXEC""".split()
)

_MAX_KEY_BYTES = 2048
"""It exceeds the 1 KiB of a key together with its longest keyspace and home."""


def may_write(commands: Sequence[Command]) -> bool:
    names = (command[0].decode("latin-1") if isinstance(command[0], bytes) else str(command[0]) for command in commands)
    return any(name.upper() not in _READ_NAMES for name in names)


def list_arguments(tokens: Sequence[str], commands: Sequence[Command]) -> list[Any]:
    """Returns the arguments from the token on."""
    return [".".join(tokens), *(argument for command in commands for argument in (len(command), *command))]


def list_prepare_arguments(tokens: Sequence[str], commands: Sequence[Command]) -> list[Any]:
    """As list_arguments, with empty text for each argument that is too long for a key. No count depends on a value."""
    return list_arguments(tokens, [["" if _is_long(argument) else argument for argument in command] for command in commands])


def _is_long(argument: Any) -> bool:
    return isinstance(argument, (str, bytes, bytearray, memoryview)) and len(argument) > _MAX_KEY_BYTES
