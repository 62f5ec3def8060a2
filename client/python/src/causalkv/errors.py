"""The errors of the cluster."""

import re

import redis

_ERROR_PATTERN = re.compile(
    r"(?:Transaction discarded because of: )?(?:([A-Z_]+) )?\((retryable|permanent)(, indeterminate)?\) (.*)", re.DOTALL
)
"""The cause of an EXECABORT decides whether another node may succeed."""


class CausalKvError(redis.ResponseError):
    """A refused or failed command. If is_indeterminate is true, a write may still take effect."""

    def __init__(self, code: str, detail: str, is_retryable: bool, is_indeterminate: bool = False) -> None:
        super().__init__(code, detail, is_retryable, is_indeterminate)
        self.code = code
        self.detail = detail
        self.is_retryable = is_retryable
        self.is_indeterminate = is_indeterminate

    def __str__(self) -> str:
        flags = ("retryable" if self.is_retryable else "permanent") + (", indeterminate" if self.is_indeterminate else "")
        return f"{self.code} ({flags}) {self.detail}"


def convert_error(error: redis.RedisError) -> CausalKvError:
    """Parses an error reply. redis-py has removed the prefixes for which it has exception types."""
    if isinstance(error, CausalKvError):
        return error
    if match := _ERROR_PATTERN.fullmatch(str(error)):
        return CausalKvError(match[1] or "ERR", match[4], match[2] == "retryable", match[3] is not None)
    if isinstance(error, redis.AuthenticationError) or str(error).startswith("WRONGPASS"):
        return CausalKvError("NOAUTH", str(error), False)
    if isinstance(error, redis.ResponseError):
        return CausalKvError("NOPERM" if isinstance(error, redis.exceptions.NoPermissionError) else "ERR", str(error), False)
    return CausalKvError("UNREACHABLE", str(error), True)
