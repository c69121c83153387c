"""A connection that sends any number of prepared commands in one round trip."""

import re
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import count
from typing import Any

import psycopg
from msgspec import Struct, structs
from psycopg import pq
from psycopg.conninfo import conninfo_attempts, conninfo_to_dict
from psycopg.rows import namedtuple_row

from dejima.backends.postgresql.catalog.queries import COMMITS_TABLE
from dejima.backends.postgresql.errors import INDETERMINATE_DATATYPE, ServerError, build_stale_result_error
from dejima.backends.postgresql.input_limit import InputLimit, OversizedRowError
from dejima.backends.postgresql.pinned_url import PinnedUrl
from dejima.backends.postgresql.values import (
    ARRAY_OIDS,
    TEXT_OID,
    Decoder,
    convert_json_arrays,
    encode_parameters,
    get_decoder,
)
from dejima.backends.postgresql.watched_session import FAILOVER_MESSAGE, WatchedSession
from dejima.engine import waiting
from dejima.engine.commits.timelines import ServerIdentity
from dejima.engine.refusals import MAX_RESULT_BYTES, StepError, build_result_limit_error
from dejima.errors import DatabaseUnavailableError, StorageError
from dejima.model.changes import Row
from dejima.sql.text import quote_text

Session = psycopg.Connection[Any]
Arguments = Sequence[bytes | None] | None
RowCollector = Callable[[Iterator[Row]], list[Row]]

_CONNECTION_DEFAULTS = {
    "application_name": "dejima",
    "target_session_attrs": "read-write",
    "connect_timeout": 3,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
    "tcp_user_timeout": 10_000,
}
_ADDRESS_KEYS = ("host", "hostaddr", "port")
_SESSION_SETTINGS = {
    "array_nulls": "on",
    "bytea_output": "hex",
    "client_min_messages": "error",
    "DateStyle": "ISO",
    "default_transaction_isolation": "read committed",
    "extra_float_digits": "1",
    "idle_in_transaction_session_timeout": "0",
    "idle_session_timeout": "0",
    "IntervalStyle": "postgres",
    "jit": "off",
    "lock_timeout": "0",
    "row_security": "off",
    "standard_conforming_strings": "on",
    "statement_timeout": "0",
    "xmloption": "content",
    # The server must release the locks of a peer whose machine is gone.
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "1",
    "tcp_keepalives_count": "5",
}
BACKEND_PID_SQL = "SELECT pg_catalog.pg_backend_pid()"
"""A pooler sends a random process id in BackendKeyData."""
_TIMELINE_SQL = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"
START_TIME_SQL = "SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint"
_HAS_START_TIME_SQL = f"{START_TIME_SQL} = $1::bigint OR NOT pg_try_advisory_xact_lock_shared($1::bigint)"
_POSITION_SQL = f"SELECT coalesce(max(position), 0) FROM {COMMITS_TABLE}"
_PROBE_INTERVAL_SECONDS = 5.0
"""A round trip looks for a failover after each such interval."""
_PROBE_TIMEOUT_SECONDS = 3.0
_MAX_COMMAND_COUNT = 2048
_BYTEA_OID = psycopg.postgres.types["bytea"].oid
_WAIT_INTERVAL_SECONDS = 0.02
_CANCEL_INTERVAL_SECONDS = 0.1
_TIME_LITERAL_PATTERN = re.compile(r"'[^']*\b(now|today|tomorrow|yesterday)\b(?!\s*\()[^']*'", re.IGNORECASE)
"""The server converts such a literal to a constant when it prepares the statement."""
_FATAL_ERROR = int(pq.ExecStatus.FATAL_ERROR)
_SEVERITY = pq.DiagnosticField.SEVERITY_NONLOCALIZED
_PIPELINE_SYNC = int(pq.ExecStatus.PIPELINE_SYNC)
_BAD_CONNECTION = int(pq.ConnStatus.BAD)


class Command(Struct, gc=False):
    """A prepared statement or, if it has no name, SQL that the server parses at each execution."""

    name: bytes
    columns: list[str] = []
    type_oids: list[int] = []
    decoders: list[tuple[int, Decoder]] = []
    sql: bytes = b""
    array_indexes: tuple[int, ...] = ()
    """The parameters of a built-in array type, whose arguments may be JSON arrays."""
    parameter_oids: list[int] | None = None
    """None unless the server has described the command."""


Call = tuple[Command, Arguments]


def is_reusable(sql: str) -> bool:
    """Return whether a command of `sql` keeps its meaning over time."""
    return _TIME_LITERAL_PATTERN.search(sql) is None


def build_call(sql: str, *arguments: bytes) -> Call:
    """Return a call of unprepared `sql` that is valid on any connection. Its rows are discarded."""
    return Command(b"", sql=sql.encode()), arguments


def build_settings_call(settings: Mapping[str, str], *, is_local: bool = False) -> Call:
    changes = (f"set_config('{name}', {quote_text(value)}, {is_local})" for name, value in settings.items())
    return build_call(f"SELECT {', '.join(changes)}")


class NoReplyError(DatabaseUnavailableError):
    """Unlike a refused login, it suggests that the server hangs."""


class _OtherServerError(DatabaseUnavailableError):
    """The address of a `PinnedUrl` leads to another server."""


def _check_probe_timeout(elapsed_seconds: float) -> None:
    if elapsed_seconds > _PROBE_TIMEOUT_SECONDS:
        raise NoReplyError(f"the server has not answered for {_PROBE_TIMEOUT_SECONDS:g} s")


def list_addresses(url: str) -> list[ServerIdentity]:
    """Return the resolved addresses of `url`, in the order in which a connection would try them."""
    try:
        attempts = waiting.run_in_thread(lambda: conninfo_attempts(conninfo_to_dict(url)))
    except psycopg.OperationalError as error:
        raise DatabaseUnavailableError(str(error)) from None
    return [ServerIdentity(*(str(attempt.get(key, "")) for key in _ADDRESS_KEYS)) for attempt in attempts]


def open_probe(url: str) -> "Connection":
    """Return a connection whose round trips have a timeout."""
    return Connection(url, on_wait=_check_probe_timeout)


def probe_server(url: str) -> ServerIdentity:
    """Return the server that answers at `url`, or raise `StorageError`. It never waits indefinitely."""
    with closing(open_probe(url)) as connection:
        return connection.server


def _is_server_replaced(url: str, server: ServerIdentity) -> bool:
    """Return whether `url` leads to another server, and `server` hangs or has lost its address."""
    try:
        if probe_server(url) == server:
            return False
    except StorageError:
        return False
    try:
        probe_server(PinnedUrl.from_server(url, server))
    except StorageError as error:
        return isinstance(error, NoReplyError | _OtherServerError)
    return False


def _find_other_address(url: PinnedUrl) -> PinnedUrl | None:
    """Return another address of the running server of `url`, such as a second pooler."""
    for address in list_addresses(url):
        if not url.server.has_address(address):
            with (
                suppress(StorageError),
                closing(open_probe(PinnedUrl.from_server(url, address))) as connection,
            ):
                if connection.fetch_rows(_HAS_START_TIME_SQL, url.start_time)[0][0]:
                    return PinnedUrl.from_server(url, connection.server)
    return None


def _connect_session(url: str) -> WatchedSession:
    parameters: dict[str, Any] = _CONNECTION_DEFAULTS | conninfo_to_dict(url, client_encoding="UTF8")
    if isinstance(url, PinnedUrl):
        address = zip(_ADDRESS_KEYS, url.server, strict=False)
        parameters |= {key: value for key, value in address if value or key in parameters}
    options: dict[str, Any] = {
        "autocommit": True,
        "prepare_threshold": None,
        "row_factory": namedtuple_row,
    }
    try:
        return waiting.run_in_thread(lambda: WatchedSession.connect(**options, **parameters))
    except psycopg.errors.ConnectionTimeout as error:
        raise NoReplyError(str(error)) from None
    except psycopg.OperationalError as error:
        if isinstance(url, PinnedUrl) and url.start_time and (other_url := _find_other_address(url)):
            return _connect_session(other_url)
        raise DatabaseUnavailableError(str(error)) from None


class Connection:
    """A failed command raises `ServerError`, and a lost connection `DatabaseUnavailableError`.

    Except in `open_session`, it waits only through `dejima.engine.waiting`.
    """

    def __init__(
        self,
        url: str,
        settings: Mapping[str, str] | None = None,
        on_wait: Callable[[float], None] = lambda elapsed_seconds: None,
    ) -> None:
        self._session = _connect_session(url)
        self.libpq = self._session.pgconn
        self.libpq.notice_handler = None
        self.libpq.enter_pipeline_mode()
        self.queue: list[Call] = []
        """Calls that precede the next executed one. Their results are discarded."""
        self.on_wait = on_wait
        """Called periodically during a round trip, with its duration so far."""
        self.round_trip_count = 0
        self.send_time = self._cancel_time = self._probe_time = 0.0
        self.settings: dict[str, str] = {}
        self._commands: dict[tuple[str, tuple[int, ...]], Command] = {}
        self._command_numbers = count()
        self._unread_sync_count = 0
        self._row_count = 0
        self._limit: InputLimit | None = None
        """A longer message of the running round trip closes the connection."""
        self._queued_error: ServerError | None = None
        if self.libpq.server_version >= 17_00_00:
            self.queue.append(build_call("SET transaction_timeout = 0"))
        self._url, info = str(url), self._session.info
        self.server = ServerIdentity(info.host, info.hostaddr, self.libpq.port.decode())
        with ExitStack() as cleanup:
            cleanup.callback(self.close)
            with self.limit_round_trips():  # A full pooler accepts the login and queues the first query.
                self.change_settings({**_SESSION_SETTINGS, **(settings or {})})
            self.backend_pid = int(self._fetch_text(BACKEND_PID_SQL))
            with suppress(ServerError):  # As during recovery.
                self.server = self.server._replace(timeline=self._fetch_text(_TIMELINE_SQL))
            if isinstance(url, PinnedUrl):
                self._check_server(url)
            cleanup.pop_all()

    def _check_server(self, url: PinnedUrl) -> None:
        if url.server.timeline not in ("", timeline := self.server.timeline):
            raise _OtherServerError(f"another server has replaced the peer's: {timeline=}")
        try:
            position = url.min_position and int(self._fetch_text(_POSITION_SQL))
        except ServerError as error:
            raise DatabaseUnavailableError(f"the peer's position is unreadable: {error}") from None
        if position < url.min_position:
            raise DatabaseUnavailableError(f"the database has another history: {position=}")

    def _fetch_text(self, sql: str) -> str:
        command = Command(b"", decoders=[(0, get_decoder(TEXT_OID))], sql=sql.encode())
        [(text,)], _ = self.execute_command(command)
        return str(text)

    @contextmanager
    def open_session(self) -> Iterator[Session]:
        """Yield psycopg's own interface, which blocks the thread."""
        try:
            self._read_until_sync()
            self.libpq.exit_pipeline_mode()
            self._session.detect_failover, self._probe_time = self._detect_failover, time.monotonic()
            try:
                yield self._session
            finally:
                self._session.detect_failover = None
                if not self._session.closed:
                    self.libpq.enter_pipeline_mode()
        except psycopg.Error as error:
            if self._session.closed:
                raise DatabaseUnavailableError(str(error)) from None
            raise

    @contextmanager
    def limit_round_trips(self) -> Iterator[None]:
        """Close the connection if an enclosed round trip outlasts the timeout of a probe."""
        on_wait, self.on_wait = self.on_wait, _check_probe_timeout
        try:
            yield
        except NoReplyError:
            self.close()
            raise
        finally:
            self.on_wait = on_wait

    def is_closed(self) -> bool:
        return self.libpq.status == _BAD_CONNECTION

    def has_unread_results(self) -> bool:
        return self._unread_sync_count > 0

    def change_settings(self, settings: Mapping[str, str]) -> None:
        self.execute_command(*build_settings_call(settings))
        self.settings |= settings

    def get_command(
        self,
        sql: str,
        type_oids: tuple[int, ...] = (),
        *,
        may_reuse: bool = True,
        needs_custom_plan: bool = False,
    ) -> Command:
        """Return a command that is valid until `trim_commands`. With `may_reuse`, it is cached.

        With `needs_custom_plan`, the server parses and plans it for the arguments of each call.
        """
        if needs_custom_plan:
            prepared = self.get_command(sql, type_oids, may_reuse=may_reuse)
            return structs.replace(prepared, name=b"", sql=sql.encode(errors="surrogatepass"))
        command = self._commands.get((sql, type_oids))
        if command is None:
            self.execute_queue()
            try:
                command = self._prepare_command(sql, list(type_oids))
            except psycopg.OperationalError as error:
                raise self._fail(error) from None
            self._commands[sql if may_reuse and is_reusable(sql) else command.name.decode(), type_oids] = (
                command
            )
        return command

    def prepare_call(self, call: Call) -> Call:
        """Return a result of `build_call` as a prepared call, which `trim_commands` leaves valid."""
        self.execute_queue()
        try:
            return self._prepare_command(call[0].sql.decode(), []), call[1]
        except psycopg.OperationalError as error:
            raise self._fail(error) from None

    def trim_commands(self, max_count: int = _MAX_COMMAND_COUNT) -> None:
        """Deallocate the oldest cached commands. No transaction may be open."""
        while len(self._commands) > max_count:
            command = self._commands.pop(next(iter(self._commands)))
            self.execute_command(*build_call(f"DEALLOCATE {command.name.decode()}"))

    def _prepare_command(self, sql: str, type_oids: list[int]) -> Command:
        """A parameter whose type the server cannot infer is text, as a literal would be.

        A failure leaves an open transaction usable.
        """
        libpq, name = self.libpq, b"dejima_%d" % next(self._command_numbers)
        self._read_until_sync()
        is_in_transaction = libpq.transaction_status != pq.TransactionStatus.IDLE
        while True:
            if is_in_transaction:
                libpq.send_query_params(b"SAVEPOINT preparation", None)
                self.queue.append(build_call("RELEASE preparation"))
            libpq.send_prepare(name, sql.encode(errors="surrogatepass"), type_oids)
            libpq.send_describe_prepared(name)
            self.send_queue()
            results: list[pq.abc.PGresult] = []
            try:
                self.collect_results(blocks=True, results=results)
                return _describe_command(name, results[1 + is_in_transaction])
            except ServerError as error:
                error.was_queued = False
                if is_in_transaction:
                    self.queue += map(build_call, ("ROLLBACK TO preparation", "RELEASE preparation"))
                    self.execute_queue()
                number = re.search(r"\$(\d+)", error.primary_message)
                if error.sqlstate != INDETERMINATE_DATATYPE or not number or int(number[1]) > len(type_oids):
                    raise
                type_oids[int(number[1]) - 1] = TEXT_OID

    def execute_queue(self) -> None:
        if self.queue:
            try:
                self.start_calls(())
            finally:
                self.finish_calls()

    def execute_command(
        self, command: Command, arguments: Arguments = None, collect_rows: RowCollector | None = None
    ) -> tuple[list[Row], int]:
        """Run the queue and `command` in one transaction. Return its rows and its row count."""
        try:
            self.start_calls([(command, arguments)])
            return self.read_rows(command, collect_rows)
        finally:
            self.finish_calls()

    def bind_values(self, sql: str, *values: object) -> Call:
        return self.get_command(sql), encode_parameters(range(len(values)), values)[1]

    def fetch_rows(self, sql: str, *values: object) -> list[Row]:
        return self.execute_command(*self.bind_values(sql, *values))[0]

    def start_calls(self, calls: Sequence[Call]) -> None:
        """Send the queue and `calls`. Then call `read_rows` for each call, and always `finish_calls`."""
        libpq, queued_count = self.libpq, len(self.queue)
        self.queue += calls
        self.send_queue()
        self.round_trip_count += 1
        try:
            if self._unread_sync_count > 1:
                self._read_until_sync(1)
            while queued_count:
                while libpq.is_busy():
                    self._wait_for_server(needs_write=False)
                if (result := libpq.get_result()) is None:
                    queued_count -= 1
                elif result.status == _FATAL_ERROR:
                    raise self._build_error(result, was_queued=True)
        except psycopg.OperationalError as error:
            raise self._fail(error) from None

    def read_rows(self, command: Command, collect_rows: RowCollector | None = None) -> tuple[list[Row], int]:
        """Return the rows and the row count of the next call. `collect_rows` gets the rows as they arrive."""
        try:
            if collect_rows and command.decoders:
                self.libpq.set_single_row_mode()
                max_row_bytes = MAX_RESULT_BYTES * (2 if _BYTEA_OID in command.type_oids else 1)
                self._limit = InputLimit(max_row_bytes)
                return collect_rows(self._stream_rows(command, max_row_bytes)), self._row_count
            rows: list[Row] = []
            while (result := self._read_result()) is not None:
                if command.decoders:
                    check_columns(command, result)
                    rows += decode_rows(command, result)
            return rows, self._row_count
        except StepError:
            self.cancel_command()
            raise
        except psycopg.OperationalError as error:
            raise self._fail(error) from None

    def finish_calls(self) -> None:
        """Discard the unread results, and wait for the end of the round trip."""
        try:
            self._read_until_sync()
        except psycopg.OperationalError as error:
            raise self._fail(error) from None

    def send_queue(self) -> None:
        """Send the queued calls without waiting for their results."""
        libpq = self.libpq
        self.send_time, self._limit = time.monotonic(), None
        try:
            for command, arguments in self.queue:
                if command.array_indexes:
                    arguments = convert_json_arrays(arguments or (), command.array_indexes)
                if command.name:
                    libpq.send_query_prepared(command.name, arguments)
                else:
                    libpq.send_query_params(command.sql, arguments, command.parameter_oids)
            libpq.pipeline_sync()
            self._unread_sync_count += 1
            while libpq.flush():
                self._wait_for_server(needs_write=True)
        except psycopg.OperationalError as error:
            raise self._fail(error) from None
        finally:
            self.queue.clear()

    def collect_results(self, *, blocks: bool, results: list[pq.abc.PGresult]) -> bool:
        """Return whether the calls of `send_queue` have ended. If they or their commit failed, raise.

        The result of each call is appended to `results`.
        """
        libpq = self.libpq
        try:
            if blocks:
                self._read_until_sync(0, results)
            else:
                libpq.consume_input()
                limit = InputLimit(MAX_RESULT_BYTES)
                self._read_until_sync(0, results, blocks=False)
                if self._unread_sync_count and limit.is_exceeded():
                    raise psycopg.OperationalError("a row exceeds the limit of a result")
        except psycopg.OperationalError as error:
            raise self._fail(error) from None
        if self._unread_sync_count:
            return False
        self.round_trip_count += 1
        queued_error, self._queued_error = self._queued_error, None
        if queued_error is not None:
            raise queued_error
        return True

    def _stream_rows(self, command: Command, max_row_bytes: int) -> Iterator[Row]:
        if (result := self._read_result()) is not None:
            check_columns(command, result)
        while result is not None:
            # `InputLimit` misses a buffer in reused memory, which one read can fill with several rows.
            row_bytes = 0
            for index in range(result.nfields if result.ntuples else 0):
                row_bytes += len(result.get_value(0, index) or b"")
            if row_bytes > max_row_bytes:
                raise build_result_limit_error()
            yield from decode_rows(command, result)
            result = self._read_result()

    def _read_result(self) -> pq.abc.PGresult | None:
        """Return the next result of the current call, or None after its last. Raise its error."""
        libpq = self.libpq
        while libpq.is_busy():
            self._wait_for_server(needs_write=False)
        if (result := libpq.get_result()) is not None:
            if result.status == _FATAL_ERROR:
                raise self._build_error(result, was_queued=False)
            self._row_count = result.command_tuples or 0
        return result

    def _wait_for_server(self, *, needs_write: bool) -> None:
        if self._limit is not None and self._limit.is_exceeded():
            self.close()
            raise OversizedRowError
        if waiting.wait_for_socket(self.libpq.socket, _WAIT_INTERVAL_SECONDS, needs_write=needs_write):
            self.libpq.consume_input()
        elif self._detect_failover():
            raise psycopg.OperationalError(FAILOVER_MESSAGE)
        elif self._cancel_time > self.send_time:
            self.cancel_command()
        self.on_wait(time.monotonic() - self.send_time)
        if self._limit is not None:
            self._limit = InputLimit(self._limit.max_message_bytes)

    def _detect_failover(self) -> bool:
        """TCP timeouts miss a server whose processes hang, because its kernel still answers."""
        if time.monotonic() < max(self.send_time, self._probe_time) + _PROBE_INTERVAL_SECONDS:
            return False
        is_replaced = _is_server_replaced(self._url, self.server)
        self._probe_time = time.monotonic()
        return is_replaced

    def _read_until_sync(
        self, remaining_count: int = 0, results: list[pq.abc.PGresult] | None = None, *, blocks: bool = True
    ) -> None:
        """Read until only `remaining_count` round trips are unfinished. Without `results`, ignore errors."""
        libpq = self.libpq
        while self._unread_sync_count > remaining_count:
            if libpq.is_busy():
                if not blocks:
                    return
                self._wait_for_server(needs_write=False)
            elif (result := libpq.get_result()) is None:
                if libpq.status:
                    raise psycopg.OperationalError("the server closed the connection")
            else:
                if (status := result.status) == _PIPELINE_SYNC:
                    self._unread_sync_count -= 1
                elif status == _FATAL_ERROR:
                    error = self._build_error(result, was_queued=True)
                    if results is not None:
                        self._queued_error = self._queued_error or error
                if results is not None:
                    results.append(result)

    def _fail(self, error: psycopg.OperationalError) -> DatabaseUnavailableError:
        self.close()
        return DatabaseUnavailableError(str(error))

    def _build_error(self, result: pq.abc.PGresult, *, was_queued: bool) -> ServerError:
        """Raise `psycopg.OperationalError` if the error has ended the connection."""
        if result.error_field(_SEVERITY) != b"ERROR":
            raise psycopg.OperationalError(result.get_error_message())
        return ServerError(result, was_queued=was_queued, elapsed_seconds=time.monotonic() - self.send_time)

    def cancel_command(self) -> None:
        """Cancel the running round trip. The server ignores that between commands, so waits repeat it."""
        if self._cancel_time < max(self.send_time, time.monotonic() - _CANCEL_INTERVAL_SECONDS):
            waiting.run_in_thread(self._session.cancel_safe)
            self._cancel_time = time.monotonic()

    def close(self) -> None:
        self._unread_sync_count = 0
        self._session.close()


def check_columns(command: Command, result: pq.abc.PGresult) -> None:
    """Raise the error that the server has for a prepared statement whose columns DDL has changed."""
    is_unchecked = not command.name and command.parameter_oids is not None
    if is_unchecked and (command.columns, command.type_oids) != _describe_columns(result):
        raise build_stale_result_error()


def _describe_columns(result: pq.abc.PGresult) -> tuple[list[str], list[int]]:
    indexes = range(result.nfields)
    return [(result.fname(index) or b"").decode() for index in indexes], list(map(result.ftype, indexes))


def decode_rows(command: Command, result: pq.abc.PGresult) -> Iterator[Row]:
    for row_index in range(result.ntuples):
        yield tuple(
            [
                None if (text := result.get_value(row_index, index)) is None else decode(text)
                for index, decode in command.decoders
            ]
        )


def _describe_command(name: bytes, description: pq.abc.PGresult) -> Command:
    columns, type_oids = _describe_columns(description)
    parameter_oids = list(map(description.param_type, range(description.nparams)))
    indexes = tuple(index for index, oid in enumerate(parameter_oids) if oid in ARRAY_OIDS)
    decoders = list(enumerate(map(get_decoder, type_oids)))
    return Command(name, columns, type_oids, decoders, b"", indexes, parameter_oids)
