"""The stored results of idempotency keys."""

from collections.abc import Callable
from hashlib import blake2b

import msgspec

from dejima.database.jobs import LookUpResults, Procedure
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.key_digests import KeyDigester, format_result_key
from dejima.transactions import Outcome, Statement, Status


class StoredResult(msgspec.Struct, array_like=True, gc=False):
    """A stored format."""

    fingerprint: bytes
    """Or the key's digest, if a resynchronization has recovered nothing else."""
    attempt_id: AttemptId | None
    outcome: Outcome


_Lookups = dict[str, list[Callable[[StoredResult | None], None]]]
_EXACT_JSON_TYPES = frozenset((str, int, bool, type(None)))

decode_result = msgspec.msgpack.Decoder(StoredResult).decode
_encode_body = msgspec.json.Encoder(order="deterministic", enc_hook=repr).encode


def compute_fingerprint(statements: list[Statement]) -> bytes:
    """Return a digest of the statements as JSON, followed by one of the values that JSON confuses.

    Format version 1 stored only the first digest, so a stored fingerprint matches if it is a prefix.
    """
    inexact_values = [
        (index, name, _describe_value(value))
        for index, statement in enumerate(statements)
        for name, value in statement.parameters.items()
        if type(value) not in _EXACT_JSON_TYPES
    ]
    suffix = blake2b(_encode_body(sorted(inexact_values)), digest_size=8).digest() if inexact_values else b""
    return blake2b(_encode_body(statements), digest_size=16).digest() + bytes([len(suffix)]) + suffix


def _describe_value(value: object) -> object:
    if isinstance(value, dict):
        return {key: _describe_value(item) for key, item in value.items()}
    return list(map(_describe_value, value)) if isinstance(value, list) else repr(value)


class ResultLookup:
    """Reads the keys of one poll in one database job."""

    def __init__(self, jobs: JobQueue, digester: KeyDigester | None) -> None:
        """`digester` is given if a resynchronization may have stored digests in place of results."""
        self._digester = digester
        self._jobs = jobs
        self.waiting: _Lookups = {}
        self._new_keys: list[str] = []

    def look_up_key(self, key: str, on_result: Callable[[StoredResult | None], None]) -> None:
        """No transaction may be open with `key`. The callbacks of one key run in the order of these calls."""
        if key not in self.waiting:
            self._new_keys.append(key)
        self.waiting.setdefault(key, []).append(on_result)

    def submit_lookups(self) -> None:
        if self._new_keys:
            keys, self._new_keys = self._new_keys, []
            self._jobs.run_procedure(self._read_results(keys))

    def abandon_lookups(self) -> None:
        """Answer every lookup as if its key were unknown, for a peer that handles no more results."""
        self._handle_results(list(self.waiting), [None] * len(self.waiting))

    def _read_results(self, keys: list[str]) -> Procedure[None]:
        digester = self._digester
        digest_keys = (
            [format_result_key(digester.compute_digest(key, b"")) for key in keys] if digester else []
        )
        values = yield LookUpResults(keys + digest_keys)
        results = [encoded and decode_result(encoded) for encoded in values[: len(keys)]]
        for index, digest in enumerate(values[len(keys) :]):
            if digest and results[index] is None:
                results[index] = StoredResult(digest, None, Outcome(Status.COMMITTED))
        self._handle_results(keys, results)

    def _handle_results(self, keys: list[str], results: list[StoredResult | None]) -> None:
        for key, result in zip(keys, results, strict=True):
            for on_result in self.waiting.pop(key):
                on_result(result)
