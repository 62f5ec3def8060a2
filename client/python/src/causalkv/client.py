"""The entry point of the package."""

from collections.abc import Sequence
from typing import Any, Self

import redis

from .node import Node
from .router import Router
from .session import Session

_MAX_TIMEOUT_SECONDS = 20


class Client:
    """Use one for each process. It is thread-safe, and connects at its first command."""

    def __init__(self, urls: Sequence[str], fallback_urls: Sequence[str] = (), timeout: float = 10, **connection_options: Any) -> None:
        """
        :param urls: redis:// or rediss:// URLs of nodes at the nearest site
        :param fallback_urls: URLs of nodes at other sites, which are used while none of urls is available
        :param timeout: the limit of a command in seconds, with its retries
        :param connection_options: options of redis.ConnectionPool.from_url, such as decode_responses and ssl_ca_certs
        """
        if not urls or isinstance(urls, str) or isinstance(fallback_urls, str):
            raise ValueError("urls and fallback_urls must be lists of URLs, and urls must not be empty")
        if not 0 < timeout <= _MAX_TIMEOUT_SECONDS:
            raise ValueError(f"timeout={timeout} is outside (0, {_MAX_TIMEOUT_SECONDS}] seconds")
        local_nodes = [Node(url, connection_options, timeout) for url in urls]
        self._router = Router(local_nodes, [Node(url, connection_options, timeout) for url in fallback_urls], timeout)
        self._template: "redis.Redis[Any]" = redis.Redis(connection_pool=local_nodes[0].pool)
        self._encoder = local_nodes[0].encoder

    def open_session(self, token: str = "", discard_invalid_tokens: bool = False) -> Session:
        """Returns a new session, or continues that of token. It sends nothing.

        :param discard_invalid_tokens: continue without a corrupt or foreign token, in place of failing each command
        """
        return Session(self._router, self._template, self._encoder, token, discard_invalid_tokens)

    def close(self) -> None:
        """Closes the idle connections."""
        for node in self._router.nodes:
            node.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
