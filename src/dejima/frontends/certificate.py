"""The certificate of the client ports."""

import os
import ssl
import tempfile
from functools import cache
from pathlib import Path

from msgspec.structs import replace

from dejima.config.launch import PeerLaunch
from dejima.errors import ConfigurationError


class ClientCertificate:
    def __init__(self, launch: PeerLaunch) -> None:
        self.tls_context = self._current_context = load_tls_context(launch)
        """None without TLS. It stays valid across reloads."""
        if self.tls_context is not None:
            self.tls_context.sni_callback = self._select_certificate

    def replace_context(self, tls_context: ssl.SSLContext | None) -> None:
        self._current_context = tls_context or self._current_context

    def _select_certificate(self, connection: ssl.SSLObject, *_: object) -> None:
        assert self._current_context is not None
        connection.context = self._current_context


def copy_client_key(launch: PeerLaunch) -> PeerLaunch:
    """Return `launch` with a copy of its certificate and key in memory, which no later edit affects."""
    if launch.client_certificate_file is None:
        return launch
    paths = filter(None, [launch.client_certificate_file, launch.client_private_key_file])
    content = b"\n".join(Path(path).read_bytes() for path in dict.fromkeys(paths))
    return replace_client_key(launch, create_memory_file(content))


def replace_client_key(launch: PeerLaunch, path: str | None) -> PeerLaunch:
    """Return `launch` with the certificate and key in `path`, unless that is None."""
    return replace(launch, client_certificate_file=path, client_private_key_file=path) if path else launch


@cache
def create_memory_file(content: bytes) -> str:
    with tempfile.TemporaryFile(dir="/dev/shm", buffering=0) as file:
        file.write(content)
        return f"/proc/{os.getpid()}/fd/{os.dup(file.fileno())}"


def load_tls_context(launch: PeerLaunch) -> ssl.SSLContext | None:
    if launch.client_certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        # Without `password`, OpenSSL would prompt on the terminal for that of an encrypted key.
        context.load_cert_chain(launch.client_certificate_file, launch.client_private_key_file, password="")
    except OSError as error:
        raise ConfigurationError(
            launch.peer.file,
            "client_certificate_file",
            f"cannot load {launch.client_certificate_file}: {error}",
            "name a PEM certificate chain and its unencrypted private key",
        ) from None
    return context
