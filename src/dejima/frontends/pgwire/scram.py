"""The server side of SCRAM-SHA-256 (RFC 5802, RFC 7677), for one user with several valid passwords."""

import hmac
import re
import secrets
from base64 import b64decode, b64encode
from collections.abc import Iterable
from functools import cache, lru_cache

from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError
from dejima.sql.scram import compute_scram_proof, derive_scram_keys

MECHANISM = "SCRAM-SHA-256"
ITERATION_COUNT = 4096

CLIENT_FIRST_PATTERN = re.compile(rb"(?P<header>[ny],,)(?P<bare>n=[^,]*,r=(?P<nonce>[!-+\--~]+)(?:,.*)?)")
CLIENT_FINAL_PATTERN = re.compile(
    rb"(?P<bare>(?P<prefix>c=[^,]*,r=[^,]*)(?:,.*)?),p=(?P<proof>[A-Za-z0-9+/]{43}=)"
)


class ScramExchange:
    def __init__(self, client_first: bytes) -> None:
        match = CLIENT_FIRST_PATTERN.fullmatch(client_first)
        if match is None:
            raise FatalError(errors.PROTOCOL_VIOLATION, "malformed SCRAM client-first message")
        nonce = match["nonce"] + b64encode(secrets.token_bytes(18))
        self.server_first = b"r=%b,s=%b,i=%d" % (nonce, b64encode(_get_salt()), ITERATION_COUNT)
        self._transcript = b"%b,%b," % (match["bare"], self.server_first)
        self._expected_prefix = b"c=%b,r=%b" % (b64encode(match["header"]), nonce)

    def verify_proof(self, client_final: bytes, tokens: Iterable[bytes]) -> tuple[bytes, bytes]:
        """Return the token that the client knows, and the server-final message."""
        match = CLIENT_FINAL_PATTERN.fullmatch(client_final)
        if match is None or match["prefix"] != self._expected_prefix:
            raise FatalError(errors.PROTOCOL_VIOLATION, "malformed SCRAM client-final message")
        transcript = self._transcript + match["bare"]
        for token in tokens:
            client_key, server_key = _derive_keys(token)
            if hmac.compare_digest(compute_scram_proof(client_key, transcript), b64decode(match["proof"])):
                return token, b"v=" + b64encode(hmac.digest(server_key, transcript, "sha256"))
        raise FatalError(errors.INVALID_PASSWORD, "password authentication failed: expected a client token")


@cache
def _get_salt() -> bytes:
    """All tokens of a process share it, because it is sent before the client's token is known."""
    return secrets.token_bytes(16)


@lru_cache(maxsize=1024)
def _derive_keys(token: bytes) -> tuple[bytes, bytes]:
    return derive_scram_keys(token, _get_salt(), ITERATION_COUNT)
