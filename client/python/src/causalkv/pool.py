"""Creates the connection pools of redis-py, under the Java client's rules for TLS and passwords."""

import socket
import ssl
from typing import Any

import redis

_CREDENTIAL_NAMES = ("username", "password", "credential_provider")
_TLS_NAMES = {"ssl_ca_certs", "ssl_ca_data", "ssl_ca_path", "ssl_certfile", "ssl_keyfile", "ssl_password", "ssl_ciphers", "ssl_min_version"}
_VERIFYING_VALUES = {"ssl_check_hostname": (True,), "ssl_cert_reqs": ("required", ssl.CERT_REQUIRED)}


class _TlsConnection(redis.Connection):
    """Replaces redis.SSLConnection, which always trusts the system's authorities too, and checks no host before release 6.0."""

    def __init__(self, tls_options: dict[str, Any], **options: Any) -> None:
        super().__init__(**options)
        self._tls_options = tls_options

    def _connect(self) -> socket.socket:
        # A context for each connection follows changes of the files.
        options = self._tls_options
        context = ssl.create_default_context(
            cafile=options.get("ssl_ca_certs"), capath=options.get("ssl_ca_path"), cadata=options.get("ssl_ca_data")
        )
        if "ssl_certfile" in options:
            context.load_cert_chain(options["ssl_certfile"], options.get("ssl_keyfile"), options.get("ssl_password"))
        if "ssl_ciphers" in options:
            context.set_ciphers(options["ssl_ciphers"])
        if "ssl_min_version" in options:
            context.minimum_version = options["ssl_min_version"]
        # wrap_socket detaches the plain socket, so only a failure closes it.
        with super()._connect() as plain_socket:  # type: ignore[misc]
            return context.wrap_socket(plain_socket, server_hostname=self.host)


def create_pool(url: str, options: dict[str, Any]) -> redis.ConnectionPool:
    """Raises ValueError if a password would be sent without TLS, or if an option would disable a check of the certificate."""
    settings = {**options, **redis.connection.parse_url(url)}
    tls_options = {name: settings.pop(name) for name in list(settings) if name.startswith("ssl_")}
    if settings.get("connection_class") is not redis.SSLConnection:
        if any(settings.get(name) for name in _CREDENTIAL_NAMES):
            raise ValueError("the user and password would be sent in cleartext; enable TLS with a rediss:// URL and ssl_ca_certs")
        if tls_options:
            raise ValueError(f"the options {sorted(tls_options)} need a rediss:// URL")
        return redis.ConnectionPool(**settings)
    for name, value in tls_options.items():
        if name not in _TLS_NAMES and value not in _VERIFYING_VALUES.get(name, ()):
            raise ValueError(f"{name}={value!r} is not supported: the certificate of a node and its host are always checked")
    settings["connection_class"] = _TlsConnection
    return redis.ConnectionPool(tls_options={name: value for name, value in tls_options.items() if value is not None}, **settings)
