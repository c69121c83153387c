"""The stored results of idempotency keys."""

from collections.abc import Callable
from hashlib import blake2b
from itertools import zip_longest
from typing import NamedTuple

import msgspec

from dejima.engine.jobs import UNREADABLE_RESULT, LookUpResults, Procedure
from dejima.model.transactions import Outcome, Statement, Status, restore_original
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.key_digests import KeyDigester, format_result_key


class StoredResult(msgspec.Struct, array_like=True, gc=False):
    """A stored format."""

    fingerprint: bytes
    """Or the key's digest, if a resynchronization has recovered nothing else."""
    attempt_id: AttemptId | None
    outcome: Outcome


class Lookup(NamedTuple):
    on_result: Callable[[StoredResult | None], None]
    deadline: float
    on_timeout: Callable[[], None]
    """Called instead of `on_result` if the database has not answered by `deadline`."""


_EXACT_JSON_TYPES = frozenset((str, int, bool, type(None)))

decode_result = msgspec.msgpack.Decoder(StoredResult).decode
_encode_body = msgspec.json.Encoder(order="deterministic", enc_hook=repr).encode


def compute_fingerprint(statements: list[Statement]) -> bytes:
    """Return a digest of the statements as JSON, followed by one of the values that JSON confuses.

    Format version 1 stored only the first digest, so a stored fingerprint matches if it is a prefix.
    """
    statements = list(map(restore_original, statements))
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
        self.waiting: dict[str, list[Lookup]] = {}
        self._new_keys: list[str] = []
        self._unreadable_keys: list[str] = []

    def look_up_key(self, key: str, lookup: Lookup) -> None:
        """No transaction may be open with `key`. The callbacks of one key run in the order of these calls."""
        if key not in self.waiting:
            self._new_keys.append(key)
        self.waiting.setdefault(key, []).append(lookup)

    def submit_lookups(self) -> None:
        if self._new_keys:
            keys, self._new_keys = self._new_keys, []
            self._jobs.run_procedure(self._read_results(keys))

    def retry_lookups(self, now: float) -> None:
        """End the lookups whose deadline has passed, and repeat the others if their read has failed."""
        for lookups in self.waiting.values():
            expired = [lookup for lookup in lookups if lookup.deadline <= now]
            lookups[:] = [lookup for lookup in lookups if lookup.deadline > now]
            for lookup in expired:
                lookup.on_timeout()
        while self._unreadable_keys:
            if self.waiting[key := self._unreadable_keys.pop()]:
                self._new_keys.append(key)
            else:
                del self.waiting[key]

    def abandon_lookups(self) -> None:
        """Answer every lookup as if its key were unknown, for a peer that handles no more results."""
        for key in list(self.waiting):
            self._handle_result(key, None)

    def _read_results(self, keys: list[str]) -> Procedure[None]:
        digester = self._digester
        digest_keys = (
            [format_result_key(digester.compute_digest(key, b"")) for key in keys] if digester else []
        )
        values = yield LookUpResults(keys + digest_keys)
        for key, encoded, digest in zip_longest(keys, values[: len(keys)], values[len(keys) :]):
            if encoded:
                self._handle_result(key, decode_result(encoded))
            elif UNREADABLE_RESULT in (encoded, digest):
                self._unreadable_keys.append(key)
            else:
                self._handle_result(key, digest and StoredResult(digest, None, Outcome(Status.COMMITTED)))

    def _handle_result(self, key: str, result: StoredResult | None) -> None:
        for lookup in self.waiting.pop(key):
            lookup.on_result(result)
