"""The URL of a MySQL or MariaDB database."""

from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

MYSQL_PREFIX = "mysql://"
_LOCAL_HOSTS = ("localhost", "127.0.0.1", "::1")


class MysqlUrl(NamedTuple):
    host: str
    port: int
    user: str
    password: str
    database: str
    socket: str | None
    uses_tls: bool
    """If so, the server's certificate and name are verified."""
    authority_file: str | None
    """None stands for the system's authorities."""


def parse_mysql_url(url: str) -> MysqlUrl:
    """Raise `ValueError` for a malformed URL. Its message may quote the password."""
    parts = urlsplit(url)
    options = dict(parse_qsl(parts.query, strict_parsing=True))
    socket, authority_file = options.pop("socket", None), options.pop("ssl-ca", None)
    is_local = bool(socket or parts.hostname in _LOCAL_HOSTS) and not authority_file
    mode = options.pop("ssl-mode", "DISABLED" if is_local else "VERIFY_IDENTITY").upper()
    if options or parts.fragment or "@" in parts.path or not (parts.hostname and parts.username):
        raise ValueError("the URL lacks a user or a host, or has an unknown part")
    if mode not in ("DISABLED", "VERIFY_IDENTITY"):
        raise ValueError(f"ssl-mode={mode} is unsupported")
    return MysqlUrl(
        parts.hostname,
        parts.port or 3306,
        unquote(parts.username),
        unquote(parts.password or ""),
        unquote(parts.path[1:]),
        socket,
        mode != "DISABLED",
        authority_file,
    )
