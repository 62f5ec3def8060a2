"""WSGI middleware that carries a browser's session in cookies."""

import hashlib
import re
from collections.abc import Iterable
from typing import Any
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from .client import Client


class SessionMiddleware:
    """Puts the request's Session into environ["causalkv.session"]. The cookies cover the commands before start_response.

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

        def start_response_with_cookies(status: str, headers: list[tuple[str, str]], exc_info: Any = None, /) -> Any:
            return start_response(status, headers + self._create_headers(tokens_by_name, session.export_token()), exc_info)

        return self._application(environ, start_response_with_cookies)

    def _create_headers(self, received_tokens_by_name: dict[str, str], exported_token: str) -> list[tuple[str, str]]:
        tokens = [token for token in exported_token.split(".") if token]
        cookies = {name: ("", 0) for name, token in received_tokens_by_name.items() if token not in tokens}
        for token in tokens:
            if token not in received_tokens_by_name.values():
                # Parallel responses with equal tokens share one cookie.
                cookies[f"{self._cookie_name}.{hashlib.sha256(token.encode()).hexdigest()[:16]}"] = (token, self._max_age_seconds)
        return [("Set-Cookie", f"{name}={value}; Max-Age={age}; {self._cookie_attributes}") for name, (value, age) in cookies.items()]
