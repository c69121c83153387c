"""The certificate of the client ports."""

import ssl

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
