"""WSGI middleware that carries a browser's session in cookies."""

import hashlib
import re
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from typing import Any
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from .client import Client
from .session import Session

_SHORT_TOKEN_LENGTH = 230
"""Each parallel response leaves a cookie, and a web server refuses a request whose cookies exceed its limit."""

_MAX_COOKIE_BYTES = 4096
"""RFC 6265 requires no browser to store a larger cookie. It is also the limit for all cookies of one response."""

_Headers = list[tuple[str, str]]


class _OversizedCookiesError(Exception):
    """The response must become an error, so that the browser sees nothing that its cookies lack."""


class SessionMiddleware:
    """Puts the request's Session into environ["causalkv.session"]. The cookies cover the commands before the body's first byte.

    With a single cookie, the response that arrives last would overwrite the tokens of parallel requests. Each token
    therefore has a cookie of its own. A request merges all that it brings, and its response expires only those.
    """

    def __init__(
        self,
        application: WSGIApplication,
        client: Client,
        cookie_name: str = "ckv",
        max_age_seconds: int = 30 * 86400,
        cookie_attributes: str = "Path=/; Secure; HttpOnly; SameSite=Lax",
    ) -> None:
        if not re.fullmatch(r"[\w-]+", cookie_name, re.ASCII):
            raise ValueError(f"cookie_name={cookie_name!r} must consist of ASCII letters, digits, _ and -")
        if max_age_seconds < 1:
            raise ValueError(f"max_age_seconds={max_age_seconds} is below 1")
        if not re.fullmatch(r"(?i)(?!(.*;)? *(max-age|expires) *=)[ -~]+", cookie_attributes):
            raise ValueError(f"cookie_attributes={cookie_attributes!r} must be printable ASCII text without Max-Age or Expires")
        self._application = application
        self._client = client
        self._cookie_name = cookie_name
        self._max_age_seconds = max_age_seconds
        self._cookie_attributes = cookie_attributes
        self._cookie_pattern = re.compile(rf'(?:^|[;,]) *({cookie_name}\.[\w-]+)="?([\w-]+)"?(?= *(?:[;,]|$))', re.ASCII)

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterable[bytes]:
        tokens_by_name = dict(self._cookie_pattern.findall(environ.get("HTTP_COOKIE", "")))
        session = self._client.open_session(".".join(tokens_by_name.values()), discard_invalid_tokens=True)
        environ["causalkv.session"] = session
        response = _Response(start_response, lambda: self._create_headers(tokens_by_name, session), environ)
        return response.run_application(self._application)

    def _create_headers(self, received_tokens_by_name: dict[str, str], session: Session) -> _Headers:
        """Raises _OversizedCookiesError if the cookies would be too large."""
        if set(filter(None, session.export_token().split("."))) == set(received_tokens_by_name.values()):
            return []
        if len(session.export_token()) > _SHORT_TOKEN_LENGTH:
            session._past.compact_tokens()
        # Parallel responses with equal tokens share one cookie. A received token is set again, since one of them may expire it.
        cookies = {
            f"{self._cookie_name}.{hashlib.sha256(token.encode()).hexdigest()[:16]}": f"{token}; Max-Age={self._max_age_seconds}"
            for token in session.export_token().split(".")
            if token
        }
        expired_cookies = {name: "; Max-Age=0" for name in received_tokens_by_name if name not in cookies}
        values = [f"{name}={value}; {self._cookie_attributes}" for name, value in (cookies | expired_cookies).items()]
        if (byte_count := sum(map(len, values[: len(cookies)]))) > _MAX_COOKIE_BYTES:
            raise _OversizedCookiesError(f"the session's cookies have {byte_count} bytes; the limit is {_MAX_COOKIE_BYTES}")
        return [("Set-Cookie", value) for value in values]


class _Response:
    """Calls the server's start_response, with the cookies, only when the server would send the headers."""

    def __init__(self, start_response: StartResponse, create_cookie_headers: Callable[[], _Headers], environ: WSGIEnvironment) -> None:
        self._start_server_response = start_response
        self._create_cookie_headers = create_cookie_headers
        self._environ = environ
        self._head: tuple[str, _Headers] | None = None
        self._body: Iterable[bytes] = ()
        self._write_to_server: Callable[[bytes], object] | None = None

    def run_application(self, application: WSGIApplication) -> Iterable[bytes]:
        try:
            self._body = application(self._environ, self._start_response)
            file_wrapper = self._environ.get("wsgi.file_wrapper")
            # These bodies run no code of the application, and the server derives their length or sends them as files.
            if type(self._body) in (list, tuple, file_wrapper):
                self._commit_headers()
                return self._body
        except BaseException as error:
            self.close()
            return self._create_error_body(error)
        return self

    def __iter__(self) -> Iterator[bytes]:
        try:
            for chunk in self._body:
                if chunk or self._write_to_server is not None:
                    self._commit_headers()
                    yield chunk
            self._commit_headers()
        except BaseException as error:
            yield from self._create_error_body(error)

    def close(self) -> None:
        if hasattr(self._body, "close"):
            self._body.close()

    def _start_response(self, status: str, headers: _Headers, exc_info: Any = None, /) -> Callable[[bytes], object]:
        if self._write_to_server is not None:
            return self._start_server_response(status, headers, exc_info)
        if self._head is not None and exc_info is None:
            raise RuntimeError("start_response was called again without exc_info")
        self._head = (status, headers)
        return lambda data: self._commit_headers()(data)

    def _commit_headers(self) -> Callable[[bytes], object]:
        if self._write_to_server is None:
            if self._head is None:
                raise RuntimeError("the application has not called start_response before its body")
            status, headers = self._head
            self._write_to_server = self._start_server_response(status, [*headers, *self._create_cookie_headers()])
        return self._write_to_server

    def _create_error_body(self, error: BaseException) -> Iterable[bytes]:
        """Answers in place of the server, whose error response would lack the cookies. Raises error if no cookie depends on that."""
        if self._write_to_server is not None:
            raise error
        try:
            status, cookie_headers = "500 Internal Server Error", self._create_cookie_headers()
            if not cookie_headers:
                raise error
        except _OversizedCookiesError:
            status, cookie_headers = "503 Service Unavailable", []
        traceback.print_exception(error, file=self._environ["wsgi.errors"])
        headers = [("Content-Type", "text/plain"), ("Content-Length", str(len(status))), *cookie_headers]
        self._write_to_server = self._start_server_response(status, headers, sys.exc_info())
        return _generate_error_body(status.encode(), error)


def _generate_error_body(body: bytes, error: BaseException) -> Iterator[bytes]:
    yield body
    # An exit or an interrupt must still reach the server.
    if not isinstance(error, Exception):
        raise error
