"""The keys, certificates and tokens of a deployed node. A private key never leaves its owner's directory."""

import os
import re
import secrets
from collections.abc import Sequence
from pathlib import Path

from dejima.config.alliance import list_nodes, load_alliance
from dejima.config.document import read_text, suggest_name
from dejima.config.idempotency_secret import get_secret_file, read_idempotency_secret
from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import get_peer_directory
from dejima.config.tokens import READ_TOKEN_FILE_NAME, WRITE_TOKEN_FILE_NAME, check_file_mode
from dejima.errors import ConfigurationError, DejimaError
from dejima.storage.files import replace_file
from dejima.tools.files import write_private_file

AUTHORITY_FILE_NAME = "authority.crt"
_PASSWORD_PATTERN = re.compile(r"//[^/@]*:[^/@]*@|[?&]password=")
_HOST_PATTERN = re.compile(r"(\*\.)?[\w.-]+|([0-9a-fA-F]*:){2}[0-9a-fA-F:.]*", re.ASCII)


class NodeDirectory:
    """The private files of node `name` in an alliance directory."""

    def __init__(self, directory: Path, alliance: Alliance, name: str) -> None:
        _check_node_name(alliance, name)
        path = (
            get_peer_directory(directory, name) if name in alliance.peers else directory / "witnesses" / name
        )
        self.path = path.absolute()
        self.authority_file = directory.absolute() / AUTHORITY_FILE_NAME
        self.credentials_file = self.path / "node.pem"
        """The key and its certificate in one file, so that a rotation replaces both atomically."""
        self.request_file = self.path / "request.csr"
        self.request_key_file = self.path / "request.key"
        self.write_token_file = self.path / WRITE_TOKEN_FILE_NAME
        self.read_token_file = self.path / READ_TOKEN_FILE_NAME

    def write_file(self, file: Path, content: bytes) -> None:
        """Write a private file. Root gives it to the node's user, so that the node can still read it."""
        reference = next(filter(Path.exists, (self.credentials_file, self.path)), None)
        owner = reference.stat() if reference and os.geteuid() == 0 else None
        write_private_file(file, content, owner=owner)


def is_deployment(directory: Path) -> bool:
    return (directory / AUTHORITY_FILE_NAME).exists()


def create_authority(directory: Path, key_file: Path, *, is_rotation: bool = False) -> Path:
    """Write the alliance's signing key to `key_file`, and return the file of its public certificate.

    With `is_rotation`, that file keeps the earlier authorities too.
    """
    from dejima import certificates

    authority = certificates.create_authority(load_alliance(directory).name)
    authority_file = directory / AUTHORITY_FILE_NAME
    for file in (key_file,) if is_rotation else (authority_file, key_file):
        if file.exists():
            raise DejimaError(
                f"{file} exists; replacing the authority would invalidate every certificate. "
                "To add its successor, pass --rotate and a new --key-file"
            )
    earlier_lines = read_text(authority_file).splitlines() if is_rotation else []
    write_private_file(key_file, authority.private_key)
    return _write_authorities(directory, "\n".join([*earlier_lines, authority.certificate.decode()]).encode())


def retire_authorities(directory: Path, key_file: Path) -> Path:
    """Keep only the authority of `key_file` in the file that is returned."""
    from dejima import certificates

    check_file_mode(key_file)
    authorities = (directory / AUTHORITY_FILE_NAME).read_bytes()
    return _write_authorities(
        directory, certificates.select_authority(authorities, key_file.read_bytes()).certificate
    )


def _write_authorities(directory: Path, authority_certificates: bytes) -> Path:
    write_private_file(authority_file := directory / AUTHORITY_FILE_NAME, authority_certificates)
    authority_file.chmod(0o644)
    return authority_file


def create_request(directory: Path, name: str) -> Path:
    """Write a signing request for a new key, or for the key of a request that is still outstanding."""
    from dejima import certificates

    node = NodeDirectory(directory, load_alliance(directory), name)
    if not node.request_key_file.exists():
        node.write_file(node.request_key_file, certificates.create_private_key())
    node.write_file(
        node.request_file, certificates.create_signing_request(name, node.request_key_file.read_bytes())
    )
    return node.request_file


def sign_request(
    directory: Path, name: str, request_file: Path, key_file: Path, hosts: Sequence[str], validity_days: int
) -> bytes:
    """Return the certificate for `request_file`, which must claim the identity `name`."""
    from dejima import certificates

    alliance = load_alliance(directory)
    _check_node_name(alliance, name)
    for host in hosts:
        if not _HOST_PATTERN.fullmatch(host):
            raise DejimaError(f"--host {host} must be one ASCII host name or IP address, without a port")
    request = request_file.read_bytes()
    if (requested_name := certificates.get_requested_name(request)) != name:
        raise DejimaError(f"{request_file} requests the name {requested_name!r}; expected {name!r}")
    check_file_mode(key_file)
    authority = certificates.Credentials(
        (directory / AUTHORITY_FILE_NAME).read_bytes(), key_file.read_bytes()
    )
    return certificates.sign_request(
        authority, request, hosts, validity_days, alliance.generations.get(name, 1)
    )


def install_certificate(directory: Path, name: str, certificate_file: Path) -> Path:
    """Make the outstanding request's key and `certificate_file` the credentials of node `name`."""
    from cryptography import x509

    from dejima.certificates import is_issued_by
    from dejima.runtime.tls import load_contexts

    alliance = load_alliance(directory)
    node = NodeDirectory(directory, alliance, name)
    if not node.request_key_file.exists():
        raise DejimaError(f"{name} has no outstanding request; run `dejima certificate request` first")
    content = certificate_file.read_bytes()
    try:
        certificate = x509.load_pem_x509_certificate(content)
    except ValueError:
        certificate = None
    if certificate is None or not is_issued_by(certificate, node.authority_file.read_bytes()):
        raise DejimaError(f"{certificate_file} is not a certificate issued by {node.authority_file}")
    request = x509.load_pem_x509_csr(node.request_file.read_bytes())
    if certificate.public_key() != request.public_key() or not {*request.subject} <= {*certificate.subject}:
        raise DejimaError(f"{certificate_file} was not issued for the request {node.request_file}")
    staged_file = node.credentials_file.with_suffix(".staged")
    try:
        node.write_file(staged_file, node.request_key_file.read_bytes() + content)
        load_contexts(name, alliance, str(node.authority_file), str(staged_file), str(staged_file))
        if name in alliance.peers and node.credentials_file.exists():
            secret = read_idempotency_secret(node.credentials_file)
            node.write_file(get_secret_file(node.credentials_file), secret)
        replace_file(staged_file, node.credentials_file)
    except ConfigurationError as error:
        fix = "have the request signed again, with the current alliance.toml and a correct clock"
        raise ConfigurationError(str(certificate_file), "certificate", error.cause, fix) from None
    finally:
        staged_file.unlink(missing_ok=True)
    node.request_key_file.unlink()
    node.request_file.unlink()
    return node.credentials_file


def create_token() -> str:
    return secrets.token_hex(24)


def add_token(directory: Path, name: str, *, read_only: bool) -> str:
    """Append a new client token to the token file of peer `name`, and return it."""
    alliance = load_alliance(directory)
    if name not in alliance.peers:
        raise DejimaError(f"the alliance has no peer {name!r}; {suggest_name(name, alliance.peers)}")
    node = NodeDirectory(directory, alliance, name)
    token_file = node.read_token_file if read_only else node.write_token_file
    lines = read_text(token_file).splitlines() if token_file.exists() else []
    token = create_token()
    node.write_file(token_file, "\n".join([*lines, token, ""]).encode())
    return token


def check_password_file(peer: PeerConfig) -> None:
    """Refuse a peer.toml with a database password that other users can access."""
    if _PASSWORD_PATTERN.search(peer.database or ""):
        check_file_mode(Path(peer.file))


def _check_node_name(alliance: Alliance, name: str) -> None:
    if name not in (names := list_nodes(alliance)):
        raise DejimaError(f"the alliance has no node {name!r}; {suggest_name(name, names)}")
