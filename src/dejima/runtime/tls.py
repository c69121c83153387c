"""Mutual TLS 1.3, where the common name of a certificate is the identity of a node."""

import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from dejima.config.launch import NodeLaunch
from dejima.config.model import Alliance
from dejima.config.publication import PUBLISHER_NAME
from dejima.errors import ConfigurationError
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.levels import LevelState

MAX_RECORD_BYTES = 16384
EXPIRY_NOTICE_SECONDS = 30 * 86_400


class Certificate(NamedTuple):
    """What a handshake has proved about the other side."""

    name: str
    """Empty unless the certificate has exactly one common name."""
    generation: int
    expiry_time: float
    """Of the certificate or of its authority, whichever is earlier."""
    issuers: frozenset[bytes]
    """The authorities with its issuer's name that this side trusted at the handshake."""


class TlsContexts(NamedTuple):
    server: ssl.SSLContext
    client: ssl.SSLContext
    own_certificate: Certificate
    authorities: frozenset[bytes]


class TlsIdentity:
    """The credentials and the protocol level of a node, and the one check of other nodes' credentials."""

    contexts: TlsContexts
    _alliance: Alliance

    def __init__(self, launch: NodeLaunch) -> None:
        self.name = launch.name
        self.levels = LevelState(launch)
        self.reload_listeners: set[Callable[[], None]] = set()
        """Each open connection repeats `check_certificate` in one."""
        self.check_generation: Callable[[int], None] = lambda _: None
        """May raise `ProtocolViolationError` for the generation of an otherwise valid certificate."""
        self.prepare_reload(launch)()

    def prepare_reload(self, launch: NodeLaunch) -> Callable[[], None]:
        """Read the files of `launch`, and return a function that puts them into effect."""
        files = launch.authority_file, launch.certificate_file, launch.private_key_file
        contexts = load_contexts(self.name, launch.alliance, *files)

        def apply_reload() -> None:
            self.contexts = contexts
            self.reload_alliance(launch.alliance)

        return apply_reload

    def reload_alliance(self, alliance: Alliance) -> None:
        """Close the connections whose certificates `alliance` or the current authorities do not accept."""
        self._alliance = alliance
        for listener in list(self.reload_listeners):
            listener()

    def check_certificate(self, certificate: Certificate, expected_name: str = "") -> None:
        """Raise `ProtocolViolationError` unless `certificate` is valid now.

        It must name `expected_name` or, without one, any other node of the alliance or its publisher.
        """
        name, generation = certificate.name, certificate.generation
        if expected_name and name != expected_name:
            raise ProtocolViolationError(f"the certificate names {name!r}; expected {expected_name!r}")
        is_listed = name in self._alliance.addresses or name == PUBLISHER_NAME
        if not is_listed or (name == self.name and not expected_name):
            raise ProtocolViolationError(f"{name!r} is not another node of the alliance")
        if _is_revoked(certificate, self._alliance):
            raise ProtocolViolationError(f"the certificate of {name!r} has the revoked {generation=}")
        if certificate.expiry_time <= time.time():
            raise ProtocolViolationError(f"the certificate of {name!r} has expired")
        if not certificate.issuers <= self.contexts.authorities:
            raise ProtocolViolationError(f"an authority was removed after the handshake with {name!r}")
        self.check_generation(generation)


def load_contexts(
    name: str, alliance: Alliance, authority_file: str, certificate_file: str, private_key_file: str
) -> TlsContexts:
    """Raise `ConfigurationError` unless other nodes would accept the files as the credentials of `name`."""
    fix = f"use a current certificate for {name!r}, signed by {authority_file}"
    fix += f", whose private key is {private_key_file}"
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    server.num_tickets = 0
    try:
        for context in (server, client):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(authority_file)
            context.load_cert_chain(certificate_file, private_key_file, password="")
        certificate = read_certificate(_connect_to_self(server, client))
    except OSError as error:
        raise ConfigurationError(certificate_file, "certificate", str(error), fix) from error
    if certificate.name != name:
        cause = f"the common name is {certificate.name!r}"
        raise ConfigurationError(certificate_file, "certificate", cause, fix)
    if _is_revoked(certificate, alliance):
        cause = f"alliance.toml has revoked generation={certificate.generation}"
        raise ConfigurationError(certificate_file, "certificate", cause, fix)
    return TlsContexts(server, client, certificate, frozenset(client.get_ca_certs(binary_form=True)))


def read_certificate(connection: ssl.SSLObject | ssl.SSLSocket) -> Certificate:
    """Return the certificate of the other side of a completed handshake."""
    fields: Any = connection.getpeercert()
    subject = [attribute for part in fields["subject"] for attribute in part]
    names = [value for key, value in subject if key == "commonName"]
    generations = [int(value) for key, value in subject if key == "generationQualifier" and value.isdecimal()]
    expiry_time = _get_expiry_time(fields)
    context = connection.context
    authorities = dict(zip(context.get_ca_certs(binary_form=True), context.get_ca_certs(), strict=True))
    # Names match in a canonical form. If none is literally equal, any of the authorities may be the issuer.
    issuers = {
        key: entry for key, entry in authorities.items() if entry["subject"] == fields["issuer"]
    } or authorities
    return Certificate(
        names[0] if len(names) == 1 else "",
        max(generations, default=1),
        min(expiry_time, max(map(_get_expiry_time, issuers.values()), default=expiry_time)),
        frozenset(issuers),
    )


def _get_expiry_time(fields: Any) -> float:
    return ssl.cert_time_to_seconds(fields["notAfter"])


def _is_revoked(certificate: Certificate, alliance: Alliance) -> bool:
    return certificate.generation < alliance.generations.get(certificate.name, 1)


def _connect_to_self(server_context: ssl.SSLContext, client_context: ssl.SSLContext) -> ssl.SSLObject:
    """Run a handshake in memory, and return the side that sees this node as other nodes will."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client = client_context.wrap_bio(to_client, to_server)
    for side in (client, server):
        with suppress(ssl.SSLWantReadError):
            side.do_handshake()
    client.do_handshake()
    return client
