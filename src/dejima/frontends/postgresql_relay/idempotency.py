"""A connection's idempotency key, and the responses that are stored with it."""

import secrets
from collections.abc import Iterator
from hashlib import blake2b
from itertools import chain, islice, repeat

from dejima.backends.postgresql.sessions.guard import IDEMPOTENCY_KEY
from dejima.engine.refusals import StepError
from dejima.frontends.context import InvalidRequestError, decode_idempotency_key
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.postgresql_relay.channel import Channel
from dejima.frontends.postgresql_relay.commands import Command, split_arguments
from dejima.model.transactions import Statement, StatementResult, Status
from dejima.protocol.interface import Captured
from dejima.sql import wire

_COLUMNS = ["request_digest", "response_digest", "query_digest"]
_RESPONSE_INDEX, _QUERY_INDEX = 1, 2
_PORTABLE_RESULT, _FORMATS_RESULT = 2, 3
"""The indexes of the results that a one-shot transaction with a Bind message stores after its responses."""
_MAX_UNHASHED_BYTES = 4096
_MAX_STORED_BYTES = 512 * 1024
SHOW_KEY = wire.build_call(f"SHOW {IDEMPOTENCY_KEY}".encode())


class IdempotencyKey:
    """The backend's setting is the key, so it follows the server's rules for scopes and rollbacks."""

    def __init__(self, channel: Channel) -> None:
        self.prefix = ""
        """Starts every key of a client with its own role, so that no other role gets its results."""
        self._channel = channel
        self._backend = channel.backend
        self._known_value, self._known_request_count = b"", -1

    async def fetch_value(self) -> str:
        """Return the key with `prefix`, or "" if none is set. Raise `SqlError` if it is invalid."""
        if self._known_request_count != self._backend.request_count:
            [[data]] = await self._channel.run_calls(SHOW_KEY)
            self._record_value(data or b"")
        return self.decode_value(self._known_value)

    def decode_value(self, data: bytes | None) -> str:
        """Like `fetch_value`, for the result of `SHOW_KEY`."""
        if not data:
            return ""
        text = data.decode(self._backend.codec, "surrogateescape")
        try:
            return self.prefix + decode_idempotency_key(text.encode(errors="surrogateescape"))
        except InvalidRequestError as error:
            raise SqlError(errors.INVALID_PARAMETER_VALUE, str(error)) from None

    def is_known_empty(self) -> bool:
        return self._known_request_count == self._backend.request_count and not self._known_value

    def mark_empty(self) -> None:
        self._record_value(b"")

    def assign_value(self, value: str) -> None:
        """Outside a transaction, have the backend's next request set the key to the ASCII text `value`."""
        self._backend.defer_setting(IDEMPOTENCY_KEY, value)
        self._record_value(value.encode())

    def _record_value(self, data: bytes) -> None:
        """Record that the setting is `data`, until the backend's next request."""
        self._known_value, self._known_request_count = data, self._backend.request_count


class RepeatedKeyError(SqlError):
    """A one-shot transaction had already committed. A rerun gives the client its stored `results`."""

    def __init__(self, results: list[StatementResult]) -> None:
        message = "the idempotency key has already committed a transaction; this one was not applied"
        super().__init__(errors.SQLSTATES_BY_STATUS[Status.INVALID], message)
        self.results = results


class Transcript:
    """What a transaction's writes requested and returned. A repeated key must agree with its first use."""

    def __init__(self) -> None:
        self.responses: list[bytes] | None = []
        """The result of each statement, unless the transaction is interactive or they are too long."""
        self.is_sent = False
        """The client has received a result."""
        self._response_byte_count = 0
        self._request_hash = blake2b(digest_size=16)
        self._response_hash = blake2b(digest_size=16)
        self._query_hash = blake2b(digest_size=16)
        self._portable_hash = blake2b(digest_size=16)
        """Of all requests, without their result formats. A driver may change these between two runs."""
        self._result_formats: list[bytes] = []
        """For each of `responses`."""
        self._unhashed_output = b""
        """Of writes. Most transactions end without a key, and never need its digest."""
        self._unhashed_commands: list[tuple[str, Command, bool]] = []
        """The arguments of the latest calls of `add_command`, for the same reason."""
        self._unhashed_byte_count = 0
        self._stored_results: list[StatementResult] = []
        self._stored_responses: Iterator[tuple[bytes, bytes]] = iter(())

    def start_repetition(self, results: list[StatementResult]) -> None:
        """Have further statements answered from the stored `results` of the idempotency key, and not run."""
        formats = [row[0] for result in results[_FORMATS_RESULT:] for row in result.rows]
        responses = zip(get_responses(results) or (), chain(formats, repeat(b"")), strict=False)
        self._stored_results = results
        self._stored_responses = islice(responses, len(self.responses or ()), None)

    def is_repetition(self) -> bool:
        return bool(self._stored_results)

    def take_stored_response(self) -> tuple[bytes, bytes]:
        """Return the next response, and its counted result formats if they are known."""
        if (response := next(self._stored_responses, None)) is None:
            raise build_reuse_error()
        return response

    def check_requests(self) -> None:
        """At the end of a repetition, raise `StepError` unless it had the statements of the first run."""
        if not self.has_same_requests(self._stored_results):
            _check_digests(self._build_results(), self._stored_results, _QUERY_INDEX)

    def has_same_requests(self, stored: list[StatementResult]) -> bool:
        """Return whether the `stored` results show that the requests differ at most in result formats."""
        self._hash_commands()
        has_digest = is_transcript(stored) and len(stored) > _PORTABLE_RESULT
        return has_digest and stored[_PORTABLE_RESULT].rows[0][0] == self._portable_hash.digest()

    def build_work(self) -> Captured:
        """Return what identifies the transaction for its key, without operations."""
        results = self._build_results()
        return Captured([Statement(self._request_hash.hexdigest())], [], results)

    def check_results(self, own: list[StatementResult], stored: list[StatementResult]) -> None:
        """Raise an error unless the client has seen, or can be sent, what the `stored` commit returned.

        `own` has the results of `build_work`.
        """
        if stored != own:
            if self.responses is not None and not self.is_sent and get_responses(stored) is not None:
                raise RepeatedKeyError(stored)
            _check_digests(own, stored, _RESPONSE_INDEX)

    def add_command(self, sql: str, command: Command, *, is_write: bool) -> None:
        """Record a Query or a Bind that the server has accepted."""
        self._unhashed_commands.append((sql, command, is_write))
        self._unhashed_byte_count += len(sql) + len(command.messages)
        if self._unhashed_byte_count > _MAX_UNHASHED_BYTES:
            self._hash_commands()

    def add_request(self, sql: str, arguments: bytes, *, is_write: bool = True) -> None:
        """Record a request whose `arguments` come from elsewhere than a Bind."""
        self._hash_commands()
        self._hash_request(sql, arguments, b"", is_write=is_write)

    def _hash_commands(self) -> None:
        for sql, command, is_write in self._unhashed_commands:
            self._hash_request(sql, *split_arguments(command), is_write=is_write)
        self._unhashed_commands, self._unhashed_byte_count = [], 0

    def _hash_request(self, sql: str, arguments: bytes, formats: bytes, *, is_write: bool) -> None:
        data = sql.encode(errors="surrogateescape") + b"\0" + arguments
        (self._request_hash if is_write else self._query_hash).update(data + formats)
        self._portable_hash.update(data)

    def add_resumption(self) -> None:
        """Record an Execute without Bind. Its rows cannot be converted, so the result formats must agree."""
        self._hash_commands()
        self._portable_hash.update(self._request_hash.digest() + self._query_hash.digest())

    def add_response(self, command: Command, output: bytes, *, is_write: bool) -> None:
        """`output` has the complete messages that answer `command`."""
        if is_write:
            self._unhashed_output += output
            if len(self._unhashed_output) > _MAX_UNHASHED_BYTES:
                self._hash_output()
        if self.responses is not None:
            self.responses.append(
                response := _select_messages(output, b"GTDCs" if command.is_simple else b"GDCs")
            )
            self._result_formats.append(split_arguments(command)[1])
            self._response_byte_count += len(response)
            if self._response_byte_count > _MAX_STORED_BYTES:
                self.responses = None

    def add_streamed_response(self) -> None:
        """Record a write's response that was too long to keep. No repetition agrees with it."""
        self._hash_output()
        self._response_hash.update(secrets.token_bytes())

    def _hash_output(self) -> None:
        self._response_hash.update(_select_messages(self._unhashed_output, b"DCs"))
        self._unhashed_output = b""

    def _build_results(self) -> list[StatementResult]:
        self._hash_commands()
        self._hash_output()
        digests = StatementResult(
            _COLUMNS,
            [(self._request_hash.digest(), self._response_hash.digest(), self._query_hash.digest())],
            0,
        )
        if self.responses is None:
            return [digests]
        columns = {"response": self.responses}
        if any(self._result_formats):
            columns |= {
                "portable_digest": [self._portable_hash.digest()],
                "result_formats": self._result_formats,
            }
        return [digests, *(StatementResult([name], list(zip(rows)), 0) for name, rows in columns.items())]


async def convert_response(channel: Channel, command: Command, response: bytes, formats: bytes) -> bytes:
    """Have the server convert the rows of `response` from `formats` to those of the portal of `command`."""
    result_formats, messages = split_arguments(command)[1], wire.split_messages(response)
    indexes = [index for index, message in enumerate(messages) if message.startswith(b"D")]
    if not (indexes and formats and result_formats) or formats == result_formats:
        return response
    await channel.run_calls(wire.build_message(b"D", b"P%b\0" % (command.portal_name or b"")))
    type_oids = [
        column[2] for each in channel.backend.descriptions for column in wire.parse_description(each)
    ]
    rows = [wire.unpack_values(messages[index], wire.HEADER.size)[0] for index in indexes]
    if len(rows[0]) != len(type_oids):
        raise build_reuse_error()
    sql = b"SELECT " + b", ".join(b"$%d" % (index + 1) for index in range(len(type_oids)))
    calls = (
        wire.build_call(sql, row, type_oids, argument_formats=formats, result_formats=result_formats)
        for row in rows
    )
    for index, row in zip(indexes, await channel.run_calls(*calls), strict=True):
        messages[index] = wire.build_message(b"D", wire.pack_values(row))
    return b"".join(messages)


def _select_messages(output: bytes, message_types: bytes) -> bytes:
    return b"".join([message for message in wire.split_messages(output) if message[0] in message_types])


def get_responses(results: list[StatementResult]) -> list[bytes] | None:
    """Return the responses in stored `results`, if a one-shot transaction of the SQL port stored them."""
    return [row[0] for row in results[1].rows] if is_transcript(results) and len(results) > 1 else None


def is_transcript(results: list[StatementResult]) -> bool:
    return bool(results) and results[0].columns == _COLUMNS


def _check_digests(own: list[StatementResult], stored: list[StatementResult], index: int) -> None:
    """Raise `StepError` unless two transcripts agree in their writes and in the digest at `index`."""
    if not is_transcript(stored) or any(
        stored[0].rows[0][each] != own[0].rows[0][each] for each in (0, index)
    ):
        raise build_reuse_error()


def build_reuse_error() -> StepError:
    message = (
        "the idempotency key has already committed a transaction with other statements or results; "
        "this one was not applied"
    )
    return StepError("idempotency_key_reused", message, status=Status.INVALID)
