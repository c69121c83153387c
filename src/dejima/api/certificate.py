"""The certificate of the client ports."""

import ssl

from dejima.config.launch import PeerLaunch
from dejima.errors import ConfigurationError


class ClientCertificate:
    def __init__(self, launch: PeerLaunch) -> None:
        self.tls_context = self._current_context = _load_tls_context(launch)
        """None without TLS. It stays valid across reloads."""
        if self.tls_context is not None:
            self.tls_context.sni_callback = self._select_certificate

    def reload_files(self, launch: PeerLaunch) -> None:
        self._current_context = _load_tls_context(launch) or self._current_context

    def _select_certificate(self, connection: ssl.SSLObject, *_: object) -> None:
        assert self._current_context is not None
        connection.context = self._current_context


def _load_tls_context(launch: PeerLaunch) -> ssl.SSLContext | None:
    if launch.client_certificate_file is None:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(launch.client_certificate_file, launch.client_private_key_file)
    except OSError as error:
        raise ConfigurationError(
            launch.peer.file,
            "client_certificate_file",
            f"cannot load {launch.client_certificate_file}: {error}",
            "name a PEM certificate chain and its unencrypted private key",
        ) from None
    return context
