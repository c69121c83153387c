"""The alliance's certificate authority. Every key, request and certificate is PEM-encoded bytes.

Keys are ECDSA P-256: generating one takes microseconds, and every TLS client accepts them.
"""

import ipaddress
import secrets
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from dejima.errors import DejimaError

MAX_COMMON_NAME_BYTES = 64
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_DOCUMENT_PREFIX = b"dejima document\0"
"""Keeps the signature of a document from being valid for a certificate."""


class CertificateError(DejimaError):
    """A key, signing request or certificate is malformed or does not match another."""


class Credentials(NamedTuple):
    certificate: bytes
    private_key: bytes


def create_private_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def create_authority(alliance_name: str, validity_days: int = 3650) -> Credentials:
    """Create a self-signed authority that can sign node certificates only."""
    private_key = create_private_key()
    key = _load_private_key(private_key)
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, alliance_name),
            x509.NameAttribute(NameOID.COMMON_NAME, "Dejima alliance authority"),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, secrets.token_hex(8)),  # Tells it from its successor.
        ]
    )
    key_usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    certificate = (
        _create_builder(subject, subject, key.public_key(), validity_days)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(key_usage, critical=True)
        .sign(key, hashes.SHA256())
    )
    return Credentials(certificate.public_bytes(serialization.Encoding.PEM), private_key)


def select_authority(authority_certificates: bytes, private_key: bytes) -> Credentials:
    """Return `private_key` with its own certificate. During a rotation there are several."""
    public_key = _load_private_key(private_key).public_key()
    for certificate in _load_authorities(authority_certificates):
        if certificate.public_key() == public_key:
            return Credentials(certificate.public_bytes(serialization.Encoding.PEM), private_key)
    raise CertificateError("the authority's private key does not match its certificate")


def _load_authorities(authority_certificates: bytes) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(authority_certificates)
    except ValueError:
        raise CertificateError("the authority's file has no PEM certificate") from None


def is_issued_by(certificate: x509.Certificate, authority_certificates: bytes) -> bool:
    for authority in _load_authorities(authority_certificates):
        with suppress(ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
            certificate.verify_directly_issued_by(authority)
            return True
    return False


def create_signing_request(node_name: str, private_key: bytes) -> bytes:
    builder = x509.CertificateSigningRequestBuilder().subject_name(_create_subject(node_name))
    request = builder.sign(_load_private_key(private_key), hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM)


def get_requested_name(signing_request: bytes) -> str:
    """Return the node name that `signing_request` claims. Check it before signing: it is the identity."""
    names = _load_signing_request(signing_request).subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    if len(names) != 1:
        raise CertificateError(f"the signing request has {len(names)} common names; expected 1")
    return str(names[0].value)


def sign_request(
    authority: Credentials,
    signing_request: bytes,
    hosts: Sequence[str] = (),
    validity_days: int = 825,
    generation: int = 1,
) -> bytes:
    """Issue a node certificate. Only the common name and the public key are taken from the request.

    Nodes ignore `hosts`. They are the DNS names and IP addresses that let the certificate also serve the
    peer's client ports. Raising a node's `generation` in alliance.toml revokes its earlier certificates.
    """
    key = _load_private_key(authority.private_key)
    issuer = x509.load_pem_x509_certificate(select_authority(*authority).certificate)

    subject = _create_subject(get_requested_name(signing_request))
    if generation > 1:
        subject = x509.Name([*subject, x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(generation))])
    public_key = _load_signing_request(signing_request).public_key()
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        _create_builder(subject, issuer.subject, public_key, validity_days)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), critical=False)
    )
    if hosts:
        alternative_names = x509.SubjectAlternativeName([_parse_host(host) for host in hosts])
        builder = builder.add_extension(alternative_names, critical=False)
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def issue_credentials(
    authority: Credentials, node_name: str, hosts: Sequence[str] = (), generation: int = 1
) -> Credentials:
    """Create a node's key and certificate in one step, where one operator holds both keys."""
    private_key = create_private_key()
    certificate = sign_request(
        authority, create_signing_request(node_name, private_key), hosts, generation=generation
    )
    return Credentials(certificate, private_key)


def sign_content(credentials: Credentials, content: bytes) -> bytes:
    """`content` must begin with a prefix that names its purpose."""
    return _load_private_key(credentials.private_key).sign(content, ec.ECDSA(hashes.SHA256()))


def _is_signature_valid(key: CertificatePublicKeyTypes, content: bytes, signature: bytes) -> bool:
    if isinstance(key, ec.EllipticCurvePublicKey):
        with suppress(InvalidSignature):
            key.verify(signature, content, ec.ECDSA(hashes.SHA256()))
            return True
    return False


class NodeCertificate:
    """A certificate that one of the authorities has issued. It may have expired or been replaced since."""

    def __init__(self, certificate: bytes, authority_certificates: bytes) -> None:
        try:
            loaded = x509.load_pem_x509_certificate(certificate)
            [name] = loaded.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
            self.name, self.expiry_time = str(name.value), loaded.not_valid_after_utc
            self._key = loaded.public_key()
        except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion):
            raise CertificateError("the signer's certificate is malformed") from None
        if not is_issued_by(loaded, authority_certificates):
            raise CertificateError(f"the certificate of {self.name!r} was not issued by this authority")

    def has_signed(self, content: bytes, signature: bytes) -> bool:
        return _is_signature_valid(self._key, content, signature)


def sign_document(authority: Credentials, content: bytes) -> bytes:
    """Return the signature's length in one byte, the signature and `content`."""
    signature = sign_content(authority, _DOCUMENT_PREFIX + content)
    return len(signature).to_bytes() + signature + content


def verify_document(authority_certificates: bytes, document: bytes) -> bytes:
    """Return the content that one of the authorities passed to `sign_document`."""
    offset = 1 + int.from_bytes(document[:1])
    signature, content = document[1:offset], document[offset:]
    for certificate in x509.load_pem_x509_certificates(authority_certificates):
        if _is_signature_valid(certificate.public_key(), _DOCUMENT_PREFIX + content, signature):
            return content
    raise CertificateError("the signature is not that of the alliance's authority")


def get_generation(certificate: bytes) -> int:
    subject = x509.load_pem_x509_certificate(certificate).subject
    return max(
        (int(entry.value) for entry in subject.get_attributes_for_oid(NameOID.GENERATION_QUALIFIER)),
        default=1,
    )


def list_hosts(certificate: bytes) -> list[str]:
    """Return the DNS names and IP addresses of the first certificate of a chain."""
    return [
        str(name.value)
        for extension in x509.load_pem_x509_certificate(certificate).extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
        if isinstance(name, x509.DNSName | x509.IPAddress)
    ]


def get_expiry_time(certificate_pem: bytes) -> float:
    """Return the Unix time at which the first certificate of a PEM file expires."""
    return x509.load_pem_x509_certificate(certificate_pem).not_valid_after_utc.timestamp()


def list_issuers(certificates: bytes) -> list[x509.Name]:
    return [certificate.issuer for certificate in x509.load_pem_x509_certificates(certificates)]


def _create_builder(
    subject: x509.Name, issuer: x509.Name, public_key: CertificatePublicKeyTypes, validity_days: int
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_subject(node_name: str) -> x509.Name:
    if not 0 < len(node_name.encode()) <= MAX_COMMON_NAME_BYTES:
        raise CertificateError(f"node_name={node_name!r} must be 1 to {MAX_COMMON_NAME_BYTES} bytes long")
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, node_name)])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


@lru_cache(maxsize=2)
def _load_private_key(private_key: bytes) -> ec.EllipticCurvePrivateKey:
    try:
        key = serialization.load_pem_private_key(private_key, password=None)
    except (ValueError, TypeError) as error:
        raise CertificateError("the private key is not an unencrypted PEM key") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise CertificateError(f"the private key has type {type(key).__name__}; expected an ECDSA key")
    return key


def _load_signing_request(signing_request: bytes) -> x509.CertificateSigningRequest:
    try:
        request = x509.load_pem_x509_csr(signing_request)
    except ValueError as error:
        raise CertificateError("the signing request is not a PEM certificate request") from error
    if not request.is_signature_valid:
        raise CertificateError("the signing request's signature does not match its public key")
    return request
